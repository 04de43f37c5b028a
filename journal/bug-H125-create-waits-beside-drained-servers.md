# H125: `table create` waited beside three drained servers

Status: fixed.

- **Found by:** a model developer, from a lead of an independent model tester.
- **Symptom:** Three of four servers were drained, and then the disk of the fourth became read-only. `table create` had not returned after 4 minutes, and its error named no cause. In an in-memory cluster, the failed server was also fenced three times in 12 s.
- **Cause:** A recovery falls back on drained servers, but a creation did not. The fallback chose by load alone, so it gave regions back to the server with the failed disk, which had none.
- **Fix:** Without a usable active server, a creation uses the drained ones that report no impairment. A recovery uses a server with a failed disk last.
- **Test:** `TestDrainedServersReplaceTheLastActiveServerWhileItsDiskFails`, `TestRecoveryPrefersADrainingServerToOneWithAFailedDisk`.
- **Cost:** A drained server can get the regions of a new table. They leave once an active server is usable.
