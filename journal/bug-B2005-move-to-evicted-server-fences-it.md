# B2005: a move to an evicted server succeeds and fences it; a server that only stalled stays empty for minutes

Status: open. No fix has been tried.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** `region move` to an evicted server succeeds, and the leader then fences that server.
- **Cause,** in that model's words, with the line numbers of 0.6.0: internal/coordinator/admin_regions.go:115 checks only the server's own report, not `IsDemoted`. eviction.go:24 fences a demoted server as soon as it owns a region, and the score of `runReadmissionChecks` (speed_monitor.go) is local to an incarnation. Confirmed by the leader's log ("moved region ... to s3: requested by a client", then "fenced incarnation ...: it is slow", 11 times).
- **Test:** The script `records/move-to-evicted-server-fences-it`, which is expected to fail.
