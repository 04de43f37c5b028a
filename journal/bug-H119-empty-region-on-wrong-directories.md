# H119: a region without files opened on the wrong directories

Status: fixed. [Provisional disks](provisional-disks.md) have since replaced this guard, except for servers of 0.6.0 and earlier.

- **Found by:** an independent model tester, as the remainder of [H109](bug-H109-writes-on-wrong-directories.md).
- **Symptom:** Three servers started without their mounts, and a table's empty region acknowledged a write. Back on the intact directories, that region and every scan of the table awaited its log.
- **Cause:** The leader asked only for the region's own files.
- **Fix:** If every live server has changed its directory since the region's last route, a region without files waits for the files of all other regions without an owner.
- **Tests:** `TestRegionWithoutFilesAwaitsTheOriginalDisks`, and a mutant.
- **Cost:** After all disks are lost, an empty region too waits for `--accept-data-loss`.
- **Limit:** A cluster without any file or log opens, since its empty directories lack nothing. So does a table that is created meanwhile. Leaving those directories then removes all three copies of the new writes.
