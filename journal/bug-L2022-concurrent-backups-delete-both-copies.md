# L2022: two backups deleted both copies of a file

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** One read of each of two overlapping backups got a 403. Each took its copy for damaged, relied on the other, and deleted its own.
- **Cause:** `verifyCopy` took every error for damage, and a backup deleted outside the protocol of deletion lists.
- **Fix:** A refused read fails the backup. A backup deletes no copy: it puts those that it has replaced on a deletion list, so restores prefer the replacement. A prune deletes a listed copy after it has verified a better one.
- **Rejected:** Leaving the damaged copy unmarked. A restore selects the newest copy, and S3 dates objects to the second.
- **Cost:** A damaged copy keeps its space until the next prune.
- **Test:** `TestBackupDeletesNoCopyThatItCannotRead`. `TestBackupReplacesADamagedFileForEarlierBackupsToo` now expects the deletion after a prune.
