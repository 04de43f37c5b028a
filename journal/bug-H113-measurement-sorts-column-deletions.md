# H113: a flush sorted a row's column deletions 128 times

Status: fixed.

- **Found by:** independent model tester, restores.
- **Symptom:** After 500,000 column deletions in a flushed row, a snapshot took 46 s and a move 59 s. Release 0.4.0 took under 1 s. A replay took 80 s instead of 4 once [W82](bug-W82-column-deletions-divide-a-write.md) had divided its deletions.
- **Cause:** The measurement of deleted bytes samples stored bytes, so a large row is up to 128 samples. Each decoded and sorted all of its tombstones.
- **Fix:** A row is measured once for each file. With over 128 KiB of tombstones it counts as deleted.
- **Test:** `TestFlushOfManyColumnDeletionsAllocatesLittle`.
- **Cost:** Such a row can cause a compaction that frees little.
