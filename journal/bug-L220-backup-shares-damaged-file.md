# L220: a complete backup shared a damaged file

Status: fixed.

- **Found by:** an audit of the limits of fixed bugs ([K4](bug-K4-prune-deletes-last-intact-copy.md)).
- **Symptom:** After one byte of a location had changed, a new backup of the intact table succeeded, was listed as `complete`, and could not be restored. A follower likewise went on beside a damaged file, segment or manifest, and a damaged segment from before a backup failed the restore of its latest state.
- **Cause:** Only the listed size of a reused object was checked.
- **Fix:** A backup reads each copy that it reuses, uploads a new one if that fails, and only then deletes the damaged one. Manifests name no copy, so earlier backups are repaired too. From cluster version 4 on, the servers read a bucket. A follower reads the files of the newest backup at its start, and its manifest and segments up to 12 times in each `--interval`.
- **Tests:** `TestBackupReplacesADamagedFileForEarlierBackupsToo`, `TestFollowerRepairsTheNewestBackupAndItsSegments`, `TestBackupRestoresBesideEarlierSegmentsThatAreDamaged`, `TestBackupToS3`.
- **Cost:** Each backup reads up to the table's size from the location.
- **Rejected, by reasoning:** An entity tag is computed at the upload, so it shows a replaced object but no damage at rest, and a directory has none. Deleting a damaged last segment would turn a refused restore into one of an earlier state.
