# H961: clients learned late of the failure of an evicted server

Status: fixed. No release had it.

- **Found by:** a model review.
- **Symptom:** A slow server handed its regions over, and then crashed. In memory, reads on its old routes waited 250 to 930 ms.
- **Cause:** No poll reports a handover, so clients keep those routes until a redirect. The fence reassigned no region, and the polls reported it like a clean stop, spread over 750 ms.
- **Fix:** The departure of a demoted server counts as a failover.
  That rule was removed with [the evictions by handovers](slow-machines.md#the-fence-again).
- **Test:** `TestFailureOfAnEvictedServerIsReportedAtOnce`.
- **Limit:** The catalog does not say why an incarnation ended. A stale route still waits for that spread if a drained or stopping server crashes, and for up to 450 ms of it after a server of 0.5.0 has stopped, which redirects for only 300 ms.
