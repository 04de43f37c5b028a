# B91: `purge-deleted` timed out beside a read-only disk

Status: fixed.

- **Found by:** independent model testers, operator tools and core.
- **Symptom:** The command ended at its deadline, and named no server.
- **Cause:** The leader retried a live server whose journal could not start a file.
- **Fix:** A failed disk gives `ErrConflict` with the server's name, before the compaction and before each attempt on the logs.
- **Test:** `TestPurgeNamesAServerWithAFailedDisk`.
- **Cost:** The command no longer outlasts a transient disk failure, and must be repeated.
