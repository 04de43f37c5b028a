# L2388: a write beside increments was acknowledged and lost

Status: fixed.

- **Found by:** a model that tested the fix of [L2015](bug-L2015-slow-clock-hides-write.md).
- **Symptom:** With correct clocks, a third of the sets of a counter that another caller incremented returned OK and never took effect.
- **Cause:** A version that was not visible yet counted as concurrent, so the write could precede it. That holds only for a blind write: an increment has already read the row.
- **Fix:** [No pending version is exempt](timestamp-origin.md#a-wrong-guess-exempting-pending-versions). A deletion in the mutation exempts the write only if it covers every version above the write.
- **Rejected:** Exempting the versions after the region's last increment, append or conditional write. That was the first fix, and left L2480, L2481 and L2485.
- **Cost:** In the same case, 329 of 490 and 369 of 485 sets are now refused, in one run of each granularity. A set with a server timestamp is never refused.
- **Test:** `TestWriteIsRefusedBelowAPendingServerTimestamp` and `TestDeletionOfOnlyTheNewestVersionHidesNoWrite`.
