# B2900: with a silent coordinator, a query waited 50 ms at each server without a region

Status: fixed.

- **Found by:** CI, in a change of this round. No release has this bug.
- **Symptom:** `TestSilentCoordinatorStallsNoReadOfKeyTimes` failed in 7 of 300 runs, with 203 ms against its limit of 200.
- **Cause:** A server without a region waits 50 ms for the coordinators and then sends the caller on ([H2701](bug-H2701-sql-needs-seed-with-region.md)). The client tries servers in random order, so it sometimes waited at all four. With 60 servers and one region, that could take 3 s.
- **Fix:** The refusal says that the server has waited, and the client tells the next servers (`has_waited`). Each pass over the servers waits once.
- **Rejected:** Refusing at once on a server without a region: a healthy cluster would then refuse, and no server could describe a table whose regions are all closed.
- **Test:** `TestDescriptionWaitsOnceForLateCoordinators`, which fails every time without the fix. The first test is unchanged.
