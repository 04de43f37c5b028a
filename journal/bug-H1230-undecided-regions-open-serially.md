# H1230: regions with an undecided tail were replayed one after another

Status: fixed before its release.

- **Found by:** [a review of the shorter takeover](review-of-0.6.0-failover.md).
- **Symptom:** After the silence of one of three servers during writes, a successor took 480 to 530 ms for about 100 regions in simulated time, against 30 to 42 ms. The time grew by one replay for each region.
- **Cause:** A region that has loaded before its route arrives is opened without a goroutine, since starting it needs no I/O. One with undecided records cannot start, and is loaded again.
- **Fix:** Such a region keeps its goroutine.
- **Test:** `TestRegionsWithAnUndecidedTailOpenConcurrently`.
