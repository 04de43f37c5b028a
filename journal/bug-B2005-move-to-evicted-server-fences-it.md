# B2005: a move to an evicted server succeeds and fences it; a server that only stalled stays empty for minutes

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** `region move` to an evicted server succeeded, and the leader then fenced that server. A server that had stalled 11 times got no region for five minutes.
- **Cause:** The move checked only the server's own report. The delay before regions return doubled with each incarnation, also with those of one process, although such a process must show its speed anyway.
- **Fix:** The move is refused. Fences of one process raise that delay to at most 32 s, and an eviction resets it, since its probation has a delay of its own.
- **Rejected:** No delay at all after a stall. A machine that stalls every few seconds would then cause a failover each time.
- **Cost:** None measured.
- **Test:** `TestMoveToAnEvictedServerIsRefused`, `TestRegionsReturnWithinAMinuteAfterAnyNumberOfStalls`.
