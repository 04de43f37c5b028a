# L2388: a write beside increments was acknowledged and lost

Status: fixed.

- **Found by:** a model that tested the fix of [L2015](bug-L2015-slow-clock-hides-write.md).
- **Symptom:** With correct clocks, a third of the sets of a counter that another caller incremented returned OK and never took effect.
- **Cause:** A version that was not visible yet counted as concurrent, so the write could precede it. That holds only for a blind write: an increment has already read the row.
- **Fix:** The exemption covers only versions after the region's last increment, append or conditional write. A deletion in the mutation exempts it only if it covers every version above the write.
- **Rejected:** Dropping the exemption, which would refuse more writes beside native puts.
- **Cost:** In the same case, 293 of 457 and 340 of 447 sets are now refused, in one run of each granularity. A set with a server timestamp is never refused.
- **Test:** `TestWriteIsAcceptedBelowAConcurrentServerTimestampUnlessItsRowWasRead` and `TestDeletionOfOnlyTheNewestVersionHidesNoWrite`.
