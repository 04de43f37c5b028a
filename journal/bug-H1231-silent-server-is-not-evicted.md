# H1231: a slow server was not evicted for a minute after a silence

Status: fixed before its release.

- **Found by:** [a review of the shorter takeover](review-of-0.6.0-failover.md).
- **Symptom:** A server was fenced as silent and came back throttled. Another server's crash gave it four regions, which it kept for 57 s of simulated time.
- **Cause:** The checks that precede the return of its own regions ran in place of the latency monitor, which alone leads to an eviction.
- **Fix:** A failed check ends them if the server has regions. The eviction then took 1.4 to 2.3 s in 20 runs. Until it has regions, such a server still receives copies.
- **Test:** `TestSlowServerThatWasSilentIsEvictedOnceItHasRegions`.
