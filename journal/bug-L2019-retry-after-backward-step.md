# L2019: a retry applied twice after a backward step of time

Status: fixed.

- **Found by:** a model that tested 0.6.0. [W23](bug-W23-future-request-id.md) had noted it as a cost.
- **Symptom:** The coordinators' clocks were 14 minutes behind for 100 s. After their correction, the retry of an earlier increment applied again.
- **Cause:** Ids that the step had left over 10 minutes ahead entered a forgotten range. That range accepted ids near cluster time, and was dropped when time passed it, without raising the floor.
- **Fix:** A region keeps ids that are up to 16 minutes ahead, which covers every step that cluster time follows by itself. A forgotten range refuses its ids also while cluster time is in it, and names its end as the time for new ids. Once it has left the retry window, the floor rises over it. A floor that is lowered leaves a range only for the times at which ids were used.
- **Rejected:** Raising the floor alone. It passes the reported case, but a retry applies twice while time runs through the range again. Never lowering the floor: every id would then stay in memory for the length of the step.
- **Cost:** After a step of over 11 minutes, callers' own ids are refused for up to 10 minutes, when time reaches the ids that were forgotten. A shorter step already had that cost. The ids of one retry window stay in memory for up to 16 minutes.
- **Limit:** An id that is over 11 minutes older than the step is accepted again when time returns to it, as [H67](bug-H67-request-ids-after-backward-step.md) proves that it must be. So is one in a range of over 10 minutes, which only the joining of more than eight ranges produces.
- **Test:** `TestRequestIDAppliesOnceAcrossABackwardStep`. `TestSkippedTimesRefuseNoRequestIDAfterTheFloorIsLowered` and `TestCurrentRequestIDInALongForgottenRangeIsStored` guard the other direction.
