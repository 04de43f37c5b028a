# B67: an interrupted backup kept erased data, and nothing listed it

Status: fixed.

- **Found by:** independent model tester, backups.
- **Symptom:** After the erasure procedure, the value was still in `files/`.
- **Cause:** A prune spared the files of a claim for 20 minutes, and the list hid a claim that a later backup had superseded.
- **Fix:** A command that fails or is interrupted writes `running/stopped-ID`. A prune deletes such a claim once a later backup is complete. `purge-deleted` lists every claim, also that of a killed command.
- **Test:** `TestSupersededInterruptedBackupIsPrunedOrListedAsAHolder`.
