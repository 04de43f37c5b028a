# H3100: each region of a split held memory for all range tombstones of its parent

Status: fixed

- **Found by:** a model that reviewed the fix of [H2461](bug-H2461-range-deletions-exceed-memory.md), and reproduced by another.
- **Symptom:** A region with 18,000 range deletions was split into 300 while compaction was paused. A server of 128 MiB took 280 MiB. With compaction running it took 71.
- **Cause:** A reader clipped the file's tombstones to its bounds in place, so it kept the whole array: 48 bytes for each tombstone of the parent, in every region and standby. The limit of H2461 counts only the clipped ones, so no purge became due.
- **Fix:** The reader keeps a copy of the clipped tombstones. The same run took 66 MiB.
- **Rejected:** Counting the array's capacity would purge regions that have no tombstone of their own.
- **Cost:** One allocation when a file with range tombstones is opened.
- **Test:** `TestPartOfASplitHoldsOnlyItsOwnRangeTombstones`.
