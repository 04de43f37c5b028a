# A review of the storage engine of 0.6.0

A model reviewer who wrote none of it read sorted file 4, the merge's runs, the vector aggregates, the time windows and the scheduler, and tested hypotheses about each.

## Found

| Finding | Outcome |
| --- | --- |
| With `--journal-dir`, one start without the data disks dropped the logs. | Fixed: [L360](bug-L360-journal-without-its-data-directory.md). |
| What an ingestion deleted in a region without files was never purged. | Fixed: [B360](bug-B360-ingested-deletion-is-never-purged.md). |
| A lower TTL merged all windows into one file of up to 8 GiB. A full disk of 1 TB has 2 GiB for compactions, so by calculation that remedy could not end. | Fixed: each window is rewritten by itself. |
| `region compact`, `purge-deleted` and other changes of limits still need that room, and a region's purges wait for them. | Fixed: the [reserve](full-disks.md) follows the largest region that the disk may have. A split does not help, because its halves share the files. |
| The invariants build panicked at the first page with sections. | Fixed. No simulation seed had reached one. |
| A restore does not compare a file's index with its blocks. Of 36,000 files with changed bytes and a recomputed checksum, 15,968 passed a check like the restore's, and 4,296 of those then missed a row or repeated a page. None panicked. | Fixed: a restore compares each key with the filters, and searches the index for the ends of each block. That reads each file a second time. |
| Over 84 windows, an aggregate's page allocates up to 7.6 MB that no budget is charged for, and an uncached scan of everything reads each byte 2.5 to 2.8 times. | Fixed: [sources are charged, and each byte is read once](read-speed.md#seeks-and-windows). |

## No wrong answer was found by

- `TestSeriesMatchModel`, which has its own generators and its own exact aggregates. It passed over 700 seeds, 120 of them with lowered thresholds. With 16 seeds it detected 7 of 8 mutants, and the eighth now has `TestEachFamilyOfACopiedBlockExpiresFromTheDisk`.
- Real processes against a second model, under 10 or 11 kills: at version 4 in the invariants build, and during an upgrade from 0.5.0.
- 15,000 scans over TLS by clients of 0.5.0 and 0.6.0, mostly of rows that suit sections, under 13 faults.
- 294,000 readings through an upgrade, a rollback, the finalization, backups, restores and `replicate`. A cluster at version 3 refuses files of version 4.

## Tests

A search for bytes cannot find a number in a columnar block, so `TestSeriesMatchModel` decodes the files after its purge. The other erasure tests search for random strings, which such a block stores as they are. The tests that the redesign changed have other data, and assertions as strict as before. Simulation seed 111230 is [H104](bug-H104-full-rack-refuses-writes.md): a flush had no space for 30.5 s.

**A wrong guess.** A deletion by time range seemed to leave a tombstone that every purge would keep, and so to repeat the purge. Writes resolve it into a column tombstone.

## A second review, of the later changes

Another model reviewer read the gathered rows of reducers, the memtable's cursor, corrections in a page's run, the table of request ids, the pooled buffers and the event loop. It found one wait, [H940](bug-H940-run-overruns-a-page.md), and no wrong answer, by:

- 56,000 random plans over gathered rows against rows that are decoded one by one, and 100 seeds of `TestSelectEqualsModel` with all rows in a memtable.
- 400 seeds of the merge's `TestSeriesMatchModel` with more corrections and with columns that change between blocks, 60 of the region's, and 60 simulation seeds, which overwrite released buffers.
- Stalled, slow and idle connections, and 80 closes of a server under load, with and without TLS, under the race detector.
- `workloads/overload.json` at 0.45 of its rates, with all nodes on one core of a busy machine. The generators were the limit, and ended one run of three with edc390b7 and one without. In the others, 77,796 and 71,812 requests failed with it, and 23,794 and 79,636 without. Reads recovered within 10 s, and no server was fenced.

| Changed test | Verdict |
| --- | --- |
| The reference of the merge's `TestSeriesMatchModel`, `rangeReducer`, the bound of `TestCacheGivesUpMemoryForOversizedRequests`, `TestHugePagesArePopulatedOnlyNearTheHeap` | Stricter. The cache's bound leaves 548 bytes beside the open file, instead of 1,024. |
| The check of erasure, `TestBorrowedFieldRefersToPayload` | As strict. |
| `TestReadersMissNoKeyWhilePagesSplit` | As strict, but it never read ahead. Now it does, and another test splits pages between a cursor's steps. |
| `TestProcedureAuthorizesAndReservesBeforeItDecodes` | Weaker: it accepted any wait before a refusal. Its timeout is back, on a simulated clock. |
| The import's bound of 13 writes | Weaker than the target of 12, at both rates. The bound is now 12, and the miss of 12.03 at 72,000 appends a second is asserted as such. |
