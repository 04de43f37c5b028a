# B39: deleted large columns stayed on the disks

Status: fixed.

**Found by** an independent model tester, storage engine.

**Symptom.** Ten cells, 88% of their region, were stored 40 s after the deletion of their column or family. So were ten rows that were deleted 12 s after 100 small ones.

**Cause.** Only row deletions were looked up, and a memtable was measured again only after its deletions had grown by an eighth. The flush for a pause of writes, as for a move, looked up nothing.

**Fix.** The sample has column and family deletions too. They count as their row, or in a wide row as the fragments that they touch. Each measurement takes a new sample, and adds to the earlier ones. If there are over 128 deletions, it also samples the files' bytes, and checks which of those rows are deleted. Every flush measures the remaining deletions. A region also measures before it pauses its writes, so that few remain.

**Test.** `TestDeletedLargeColumnsLeaveAtOnceAfterManySmallDeletions`, `TestDeletedSmallColumnOfAWideRowCausesNoCompaction`, `TestLargeRowAmongManyDeletedSmallOnesLeavesAtOnce`, `TestLargeRowThatIsDeletedBeforeAWritePauseLeavesAtOnce`.

**Cost.** A region with new deletions looks up at most 128 rows in each file every 10 s. With more deletions, that and its flush read about 128 further blocks, three times if their rows are deleted. A move, a split and the stop of a server include those reads. Writes wait for the reads of the deletions that arrive just before the pause.

**Attempt.** Looking up each of 10,000 deletions took 73 ms of CPU instead of 2 ms, with the files in memory. On a disk each is a random read.
