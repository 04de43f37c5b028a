# H2782: mounting the disks under running servers ended no wait

Status: fixed.

- **Found by:** a model that tested the operator's tools, in the fix of [L2362](bug-L2362-rolling-restart-without-mounts.md).
- **Symptom:** After a start without the mounts, the operator mounted the disks as the manual and `status` say. Every region stayed unavailable, and the only proposed command, `--accept-data-loss`, dropped all rows.
- **Cause:** A server read its directories' ids only at its start.
- **Fix:** Each second it checks that both paths lead to the same directories, and otherwise stops with an error. Its service then starts it on the mounted disk. That also covers a mount over the directory of an accepted server.
- **Rejected:** Adding "and restart it" to the texts: a late attachment of a volume has no operator.
- **Cost:** Two calls of `stat` a second.
- **Test:** `TestLateMountStopsTheServersAndTrustsNoCopy`.
