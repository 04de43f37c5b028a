# B106: Reads of many unmerged files exceed 1.25 times the memory budget

Status: fixed. What remains of scans is part of [K26](bug-K26-uncharged-memory.md).

- **Found by:** independent model tester, clients.
- **Symptom:** 256 clients got rows of 100 kB that each of 10 files had. A server with 128 MiB peaked at 294 MiB. With 30 files, one with 512 MiB peaked at 692 MiB. Release 0.4.0 exceeds its budget too.
- **Cause:** A read holds a block of each file until its row is merged. Only blocks that are too large for the cache were charged. A block in the cache also keeps its segment of 256 KiB alive after the eviction.
- **Fix:** A read that may block is charged for its largest cached fragment of each file, until the row is merged. Those loads peak at 102 and 473 MiB.
- **Second cause:** Data blocks were uncharged. And a read that finds its blocks in the page cache runs on its connection with 256 KiB outside the budget, so 512 clients with rows of 12 kB in 30 files took 544 MiB of 128.
- **Second fix:** A get copies its row out of each block, and is charged for the copy. A scan is charged for each source beyond four, and copies cached blocks from the fifth on if it may wait. A reserve limits the reads that take over 32 KiB on their connection; the others go to the queue. Idle readers and iterators reference no segment of the cache. Those gets peak at 142 MiB, and scans of three rows at 207.
- **Attempts:** Each line adds to the previous one, on a busy machine. Charging the blocks of reads that may block: 346 MiB. Copying rows: 245 to 265. Pooling and dropping buffers: no gain, because I wrongly assumed that the reads were queued. Charging every get: 187. The reserve: 142. Gets and scans beside ingestions of values of up to 6 MB, which had taken 379 MiB, were not measured again.
- **Again at e4c97f50,** for 12 s with a full block cache, one run each: gets peaked at 154 MiB, scans of three rows at 178, and scans of 96 at 156.
- **Tests:** `TestReadIsChargedForTheCachedFragmentOfEachFile`, `TestReadIsChargedForTheDataBlockOfEachFile`, `TestScanOfManyWindowsIsChargedForTheFilesThatItsPageReaches`, `TestReserveLimitsTheLargeInlineAllowances`.
- **Cost:** Fewer such reads run at once. The measured loads completed no fewer gets, on a shared machine.
