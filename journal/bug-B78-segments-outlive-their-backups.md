# B78: segments outlived the removal of their table's backups

Status: fixed.

- **Found by:** independent model tester, operator tools.
- **Symptom:** After the documented erasure, `changes/` still had erased values of a table whose backups were all removed.
- **Cause:** A prune deleted only the segments before a kept backup of their source.
- **Fix:** It deletes all segments of a source that has no complete or running backup. If `--follow` is about to claim one, it finds the gap and copies those changes again (H97).
- **Test:** `TestPruneDeletesTheSegmentsOfASourceWithoutABackup`.
- **Cost:** Two more listings in a prune.
