# W82: many column deletions made a copy show part of a mutation

Status: fixed.

- **Found by:** independent model tester, histories.
- **Symptom:** In one round a row got 1,000 cells and 99,500 column deletions. A get of the copy returned 500 of the cells.
- **Cause:** Only cells counted towards the size above which a row is ingested, so this one took two mutations.
- **Fix:** Deleted columns count too, also in the parts of a replay.
- **Test:** `TestColumnDeletionsBeyondOneMutationAreOneWriteInTheCopy`.
- **Cost:** See [H106](bug-H106-column-deletions-stop-replication.md).
