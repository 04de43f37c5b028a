# L80: an import of 0.4.0 started over after `table undrop`

Status: fixed.

**Found by** an independent model tester, as a suspicion.

**Symptom.** The repeated command wrote all rows again, also over corrections.

**Cause.** The fix of [L56](bug-L56-interrupted-import-starts-over.md) finds a checkpoint by the table's name. One of 0.4.0 has only the id, which an undrop changes.

**Fix.** If no table has that id, the import is refused if the table has one of its cells in the checkpoint's written key ranges.

**Test.** `TestCheckpointWithoutTableNameIsRefusedAfterUndrop`.

**Cost.** Such a checkpoint can also block a repeated bulk import into another table, until it is removed.
