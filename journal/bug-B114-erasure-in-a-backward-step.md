# B114: a purge reported an erasure as complete after a backward step

Status: fixed.

- **Found by:** an independent model tester, clocks, as a remainder of [B105](bug-B105-erasure-after-one-retention.md).
- **Symptom:** A value was written while the clocks were 12 s fast, and deleted after their correction. `purge-deleted` later listed changes only since 10 s after the deletion, but three servers had the value in a change file.
- **Cause:** The leader dates such a file by the region's recorded step. The region dropped that step with the first discarded file that ended after it, although a merged file that began within it remained.
- **Fix:** A step stays until no change file begins before its end.
- **Tests:** `TestClockStepStaysWhileAFileHasItsChanges`, and a mutant.
- **Limit:** An owner of release 0.4.0 still drops the step.
