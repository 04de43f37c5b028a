# L2780: a start without the mounts used the directories that had been copied to the disks

Status: fixed.

- **Found by:** a model that tested the operator's tools. 0.6.0 has it too.
- **Symptom:** Each server had moved to a disk of its own by `cp -a` and a mount on the same path. After a start without the mounts the cluster was healthy, and lost 700 of 1,600 rows without any command.
- **Cause:** The original below the mount has the same ids, and the check of [L2362](bug-L2362-rolling-restart-without-mounts.md) compared mounts only if an id differed.
- **Fix:** A directory that has the accepted id but has lost the accepted mount gets a new id before the server registers. It is then another disk by the existing rules.
- **Rejected:** New ids whenever the mount changes: each move to a disk would count as a replacement. Making the server provisional under its old ids: its answer that it has no such log would still end a recovery.
- **Cost:** Moving current data from its own mount to the file system around it needs `declare-gone`. For all servers at once that can need `--accept-data-loss`, which then loses no row. A start reads the server's record once more.
- **Test:** `TestCopyBelowAMountIsAnotherDisk`, `TestDirectoriesThatLeaveTheirMountsKeepEveryRow` and a mutant.
