# B2020: a damaged manifest ended `backup --follow`, and a failed prune called intact backups damaged

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** With a damaged newest manifest, each start exited. After a prune whose deletions were refused, `backups list` reported missing files, and a prune with a higher `--keep` advised giving those backups up.
- **Cause:** `selectStart` returned the checksum error. A failed prune always left its deletion list, and condemned copies were reported as missing.
- **Fix:** The follower takes a new backup. A prune that fails before it has sent a file's deletion removes its list. A list that stays, as after a crash, makes its backups `condemned`, with the advice to repeat the prune.
- **Test:** `TestFollowerStartsBesideADamagedManifest` and `TestFailedPruneCallsNoIntactBackupDamaged`.
