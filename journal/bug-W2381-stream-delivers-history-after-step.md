# W2381: after a backward step, a stream without a start time delivered earlier changes

Status: fixed.

- **Found by:** a model that tested the fix of [W2019](bug-W2019-change-stream-omits-write-after-call.md), which caused it. No release has it.
- **Symptom:** After cluster time had been ahead, such a stream delivered all 2,001 changes since the step.
- **Cause:** Change times that are ahead advance by a microsecond a write, so subtracting a duration from them passes writes of any age.
- **Fix:** Such a region answers the second probe with a constant, and keeps the position after its last write.
- **Rejected:** Refusing these streams until cluster time has caught up.
- **Cost:** In such a region, a stream still omits the writes during its first probe. Its change times cannot place them.
- **Test:** `TestChangeStreamHasNoEarlierWriteAfterABackwardStep`.
