# B79: a prune did not say that it spared files

Status: fixed.

- **Found by:** a lead of an independent model tester, backups.
- **Symptom:** After a backup was killed, `backups prune` freed none of its files, and gave no reason.
- **Cause:** A claim protects them for 20 minutes, and the result counted only deletions.
- **Fix:** The command prints the number and size of the files that only claims keep.
- **Test:** `TestPruneCountsTheFilesThatItSparesForAnInterruptedBackup`.
- **Cost:** One more line on standard error.
