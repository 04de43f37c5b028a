# L2362: a rolling restart without the mounts moved all data into the mount points

Status: fixed.

- **Found by:** a model that tested the fix of [L2006](bug-L2006-writes-without-journal-mounts.md).
- **Symptom:** Four servers passed the documented rolling restart without their data disks, and stayed healthy. After a restart of all with the mounts, the proposed `--accept-data-loss` left 800 of 1,600 rows. Without the journal disks it left 900, as on 0.6.0.
- **Cause:** The leader accepts one [provisional](provisional-disks.md) server at a time, and by their contents, a mount point and a new disk are equal.
- **Fix:** The mount table tells them apart: a new disk is mounted where the former one was. A server registers each directory's mount point, and its path within its file system. If a directory changes its id and loses that mount, only `declare-gone` accepts it, and `/healthz` fails, which ends a rolling restart at its first server. The second value covers containers and systemd's namespaces, whose bind mount stays while its source is unmounted. The guard of [L360](bug-L360-journal-without-its-data-directory.md) is back too.
- **Without known mounts,** as at the first start after an upgrade, outside Linux or with a wrong path, the data still moves. Nothing is lost by that, and the way back is recognizable: the directories are older than the accepted ones. While such a server [may hide a last copy](bug-L2585-loss-accepted-beside-hidden-copies.md), `status` proposes no loss, and `declare-gone` refuses one.
- **Wrong guess:** The first entry said that only a mark on each new disk could tell the two apart. It had considered only what is in the directories.
- **Rejected:** Counting the disks that were accepted within the last hour. It stops the third of three replacements, and misses a slow rolling restart. Refusing the start: a recovery needs the server's answer. Comparing device numbers: a reboot changes them, and a bind mount keeps them.
- **Cost:** A server whose failed disk is unmounted for good, and that should go on with the root file system, needs a plain `declare-gone`. So does a replaced disk whose directory moves from the root of its file system to a subdirectory behind the same path. A replaced data disk beside a kept journal needs `mkdir files`, as in 0.6.0. Each server's record has six more paths.
- **Test:** `TestOnlyAMissingMountKeepsAnEmptyDirectoryProvisional`, `TestReturnToEarlierDirectoriesAcceptsNoLossOfTheLaterOnes`, `TestUsedJournalRefusesAnEmptyDataDirectory`. They replace `TestRollingRestartWithoutJournalMountsLosesNoWrite`, which had no mounts, and expected the original disks to have writes that they never got.
