# B2460: a failover under appends waited for request ids to expire

Status: fixed.

- **Found by:** a model that tested the fix of H2001.
- **Symptom:** Regions stayed closed for 5 to 11 s after one crash, against 0.2 s in 0.6.0. No release has it.
- **Cause:** The admission of replays added the excess request ids to the standbys. Each is bounded with the memtables, so together they reached 85%, which no flush lowers.
- **Fix:** It counts the larger of the two. The reproduction waited 8 s in 2 of 5 runs before, and at most 0.4 s in 15 runs after.
- **Rejected:** Evicting standbys for request ids, which would turn more promotions into replays.
- **Cost:** A replay can begin with the smaller of the two, at most 40% of the engine, beyond its bound. The reproduction of H2001 peaked at 263 of its 320 MiB, in one run.
- **Test:** `TestNoStateThatWritesAndStandbysReachDelaysAReplay`.
