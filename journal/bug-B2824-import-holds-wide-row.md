# B2824: `import --bulk` exceeded its 500 MB for a row with millions of cells

Status: fixed

- **Found by:** a model that ran a suspicion of [B117](bug-B117-unmeasured-memory.md).
- **Symptom:** One row with a million versions took 409 MiB, and one with four million 1,290 MiB. Both imports succeeded.
- **Cause:** The temporary file is sorted by row key alone. So the check for duplicates had an entry for each cell of a row, and the assembler held the row whole to sort it. A resumed import also held the stored versions of the row.
- **Fix:** The cells of each row above 64 MiB of estimated memory, about 190,000 small cells, are sorted once more into a second temporary file, by column and timestamp. The check and the upload stream them, in the same mutations as before. A resumed import compares cell by cell, and reads a stored row of 65,536 cells or more in pages. The digest and the checkpoint are unchanged.
- **Rejected:** Sorting the first file by cell would change the digest that names a checkpoint, and slow every import. Sorting a row again at each visit would leave an open upload idle meanwhile. Streaming only the staged cells was tried: a resumed import still took 1,063 MiB, because 2.5 million stored cells fit one reply.
- **Cost:** One goroutine copies those rows, and they need temporary space twice. A conflict in such a row names one column instead of all those of its line. An input with and without timestamps is compared in two scans.
- **Test:** `TestVeryWideRowIsVisitedInMutations`, `TestLinesOfAWideRowAreCheckedOnce`, `TestExternalSortOfRowsEqualsTheirAssembly`, `TestCursorsFollowAColumnAcrossThePartsOfARow`, `TestScanWithACellLimitVisitsEveryCellOnce`.

Peak resident memory and duration, in single runs with `GOMAXPROCS=16` on three cores that the cluster shared:

| Input | Before | After |
| --- | --- | --- |
| 1 row of 1 million cells | 339 MiB, 6.6 s | 240 MiB, 2.5 s |
| 1 row of 4 million | 1,295 MiB, 26.7 s | 520 MiB, 8.1 s |
| 1 row of 16 million | | 782 MiB, 27.8 s |
| 16 rows of 250,000 | 574 MiB, 14.8 s | 574 MiB, 8.8 s |
| 40,000 rows of 100 | 652 MiB, 6.0 s | 643 MiB, 5.7 s |
| 16 million rows of 1, `--dry-run` | 769 MiB | |

So the width of a row no longer matters, and the rest is that of 16 parsers on three cores. With `GOMAXPROCS=3`, the check of the row of 16 million cells took 445 MiB. Imports with a committed row of 2.5 million cells and a remaining one of a million resumed in 438 MiB from a checkpoint of 0.6.0, and in 473 MiB from one of version 3. Their tables equalled that of an uninterrupted import.
