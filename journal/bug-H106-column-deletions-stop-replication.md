# H106: over 100,000 column deletions of one row stopped `replicate`

Status: fixed.

- **Found by:** independent model tester, histories.
- **Symptom:** With 10,000 cells for that row in the same round, every start of the command failed.
- **Cause:** The deletions took two mutations of an ingestion, of which only the first may delete.
- **Fix:** The command reads the copy's row, applies the change to it, and replaces the row by one write.
- **Test:** `TestColumnDeletionsBeyondOneMutationAreOneWriteInTheCopy`.
- **Cost:** That whole row is read, held in memory and written.
