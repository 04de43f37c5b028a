# B39: deleted large columns stayed on the disks

Status: open. The reported cases are fixed. A few large cells can still count as average rows if their region pauses its writes (as for a move) within 10 s of them. The age rule removes those.

**Found by** an independent model tester, storage engine.

**Symptom.** Ten cells, 88% of their region, were stored 40 s after the deletion of their column or family. So were ten rows that were deleted 12 s after 100 small ones.

**Cause.** Only row deletions were looked up, and a memtable was measured again only after its deletions had grown by an eighth.

**Fix.** The sample has column and family deletions too. They count as their row, or in a wide row as the fragments that they touch. Each measurement takes a new sample, and adds to the earlier ones. If there are over 128 deletions, it also samples the files' bytes, and checks which of those rows are deleted.

**Test.** `TestDeletedLargeColumnsLeaveAtOnceAfterManySmallDeletions`, `TestDeletedSmallColumnOfAWideRowCausesNoCompaction`, `TestLargeRowAmongManyDeletedSmallOnesLeavesAtOnce`. `TestLargeRowThatIsDeletedBeforeAWritePauseLeavesAtOnce` shows what remains.

**Cost.** A region with new deletions looks up at most 128 rows in each file every 10 s. With more deletions, that and its flush read about 128 further blocks, three times if their rows are deleted.

**Attempt.** Looking up each of 10,000 deletions took 73 ms of CPU instead of 2 ms, with the files in memory. On a disk each is a random read.

**Not tried.** Measuring before every pause, which would add those reads to each move and to the stop of a server.
