# B2018: ingested deletions, and those of very small rows, were not purged in time

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** `Ingest` deleted or replaced 95% of a region's bytes, and they stayed in the files. So did a deleted sixth of rows of one stored byte.
- **Cause:** Only a flush measured what its deletions hide. An ingestion counted its tombstones as average rows, and a replaced row has no tombstone. A compaction of newer files replaced their measured bytes by that count too. The tombstones of small rows enlarged the region, but did not count as reclaimable. A range and large rows counted as the larger of the two. A measurement during a flush used up its sample against files that lacked the deleted rows.
- **Fix:** `rowSink.finishFile` computes the hidden bytes of every file by one rule: its ranges, plus its other deletions as measured in the older files, plus the keys of its tombstones. An ingestion with deletions first flushes the region, so that its sample finds every older row. A compaction keeps its inputs' sum, as far as a sample of the older files confirms it. No measurement runs beside a frozen memtable. [B118](bug-B118-lost-sample-of-deletions.md) was another way to lose a measurement.
- **Rejected:** Keeping the inputs' sum without a sample: rows that are written and deleted within the newer files would rewrite the older ones for nothing. Measuring an ingestion during its pause of writes: that is hundreds of reads. One background measurement of the whole region against cached sample keys would replace all of these, but a flushed file does not tell a deleted row from an overwritten one, so tables of status rows would be purged continuously. None was built.
- **Cost:** Above a file of 30 MB, an ingestion that replaces 100,000 rows makes 325 reads instead of 3, and one of 10 rows 4. A compaction of two such files makes 112 instead of 14; one whose inputs hide under 1/128 of the older files makes no more. In three alternating runs, the CPU time of that ingestion was 97 to 160 ms, against 68 to 156. An ingestion with deletions beside other writes causes one more flush. Rows that are smaller than their tombstones are purged before an eighth of them is deleted.
- **Limit:** Beyond 128 deletions of uneven size, the estimate comes from 128 samples. By arithmetic, its standard error near an eighth is 3% of the region.
- **Test:** `TestDeletedFifthOfARegionIsPurgedAtOnce`, of whose 60 seeds 47 failed before, and 1,500 pass. `TestDeletedRangeAndDeletedLargeRowsAddUp`, `TestLargeRowThatIsDeletedDuringItsFlushLeavesAtOnce`, `TestDeletionsThatHideLittleCauseNoPurge`.
