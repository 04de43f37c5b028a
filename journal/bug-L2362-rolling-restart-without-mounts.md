# L2362: a rolling restart without the mounts moved all data into the mount points

Status: open for journal disks, and for servers with one disk. It is fixed for data disks beside `--journal-dir`.

- **Found by:** a model that tested the fix of [L2006](bug-L2006-writes-without-journal-mounts.md).
- **Symptom:** Four servers passed the documented rolling restart without their data disks, and stayed healthy. After a restart of all with the mounts, the proposed `--accept-data-loss` left 800 of 1,600 rows. Without the journal disks it left 900, as on 0.6.0.
- **Cause:** The leader accepts one [provisional](provisional-disks.md) server at a time. The guard of [L360](bug-L360-journal-without-its-data-directory.md), which had ended such a restart at the first server, was deleted.
- **Fix:** That guard is back.
- **Why the rest stays open:** The servers and the coordinators see the same as when each disk is replaced in turn, which needs no command. Only a mark that the operator puts on each new disk would tell the two apart, and that changes the procedure for every replacement and new server. The rows are still in the mount points, and the cluster waits for them; docs/operations.md says how to avoid and to undo it.
- **Rejected:** Counting the disks that were accepted within the last hour. It stops the third of three replacements, and misses a slow rolling restart.
- **Cost:** A replaced data disk beside a kept journal needs `mkdir files`, as in 0.6.0.
- **Test:** `TestUsedJournalRefusesAnEmptyDataDirectory`. `TestRollingRestartWithoutJournalMountsLosesNoWrite` is expected to fail.
