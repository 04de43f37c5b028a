# B106: Reads of many unmerged files exceed 1.25 times the memory budget

Status: open. Gets of rows above 16 KiB are fixed.

- **Found by:** independent model tester, clients.
- **Symptom:** 256 clients got rows of 100 kB that each of 10 files had. A server with 128 MiB peaked at 294 MiB. With 30 files, one with 512 MiB peaked at 692 MiB. Release 0.4.0 exceeds its budget too.
- **Cause:** A read holds a block of each file until its row is merged. Only blocks that are too large for the cache were charged. A block in the cache also keeps its segment of 256 KiB alive after the eviction.
- **Fix:** A read that may block is charged for its largest cached fragment of each file, until the row is merged. Those loads peak at 102 and 473 MiB.
- **Remains:** Data blocks and evicted segments are uncharged. At 128 MiB, 512 clients with rows of 12 kB in 30 files took 295 MiB. Gets and scans beside ingestions of values of up to 6 MB, which left up to 80 files, took 379 MiB.
- **Attempts:** With a private copy of each missed fragment, the last load still took 219 MiB. A charge for each data block or segment was not tried: it would lower the concurrency of every uncached get and scan.
- **Tests:** `TestReadIsChargedForTheCachedFragmentOfEachFile`. `TestReadIsChargedForTheDataBlockOfEachFile` is expected to fail.
- **Cost:** Fewer such reads run at once. The measured loads completed no fewer gets, on a shared machine.
