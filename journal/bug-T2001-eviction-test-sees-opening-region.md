# T2001: `TestReplicaMoveGivesWayToAnEviction` failed now and then

Status: fixed.

- **Found by:** a model that ran the tests of 0.6.0 on a fresh clone.
- **Symptom:** One `go test ./...` on busy cores failed with "region 3: opening". The test passed 460 of 460 runs alone.
- **Cause:** The test was wrong. It polled every 100 ms until the routes named other owners, and then required at once that every region was open. A region opens after its route changes: polling without a pause measured 1 to 6 ms of simulated time in 29 runs, and 41 ms in one. The order of goroutines decides when the eviction happens, so a poll occasionally fell into that interval.
- **Fix:** It waits until the other owners have opened the regions. The bound of 5 s now covers the opening, as it did before, and the count of fences is unchanged.
- **Test:** The test itself.
