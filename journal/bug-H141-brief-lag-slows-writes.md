# H141: one slow clock reading delayed writes until a backward step was over

Status: fixed.

- **Found by:** an independent model tester, clocks.
- **Symptom:** After a backward step of 10 minutes, the coordinators restarted with a small forward step. Each write to some busy regions of a table with a change retention then took about 300 ms, although the readings were fast again.
- **Cause:** While writes are pending, a region lowers the lag of [K22](bug-K22-change-dated-before-its-call.md) only as far as the lead of its last change. After a backward step, that lead is the step's, so the lag stayed, and kept further writes pending.
- **Fix:** The region keeps the earlier lag only if that explains the lead.
- **Test:** `TestNarrowedErrorBoundsApplyAfterABackwardStep`.
