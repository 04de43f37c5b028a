# B87: segments outlived their table's backups beside those of an earlier table

Status: fixed.

- **Found by:** independent model tester, restores.
- **Symptom:** After the removal of a dropped table's backups, a prune kept its segments if an earlier table with its name had a backup.
- **Cause:** The fix of [B78](bug-B78-segments-outlive-their-backups.md) compared only cluster and name.
- **Fix:** A prune deletes the segments of each table id without a backup, unless a backup of that name runs or has just completed. It still refuses a location without any backup, and now names the remedy.
- **Test:** `TestPruneDeletesTheSegmentsOfATableBesideTheBackupOfAnEarlierOne`.
- **Cost:** None.
