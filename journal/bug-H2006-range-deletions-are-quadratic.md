# H2006: range deletions had quadratic cost, and left 300 files in a region

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** At 7,000 to 9,000 deletions of small ranges a second, a region flushed ten times a second, and had 381 files after 35 s.
- **Cause:** For each deletion the memtable copied all its ranges, and kept the earlier copy for older read points. 5,000 deletions took 1.4 GB.
- **Fix:** The states share an immutable treap, so a deletion adds one path, about 800 bytes. A scan builds the sorted list, which later scans of that state reuse. 1,000 deletions take 2.6 ms instead of 86, and 10,000 take 48 ms instead of 8 s. The same load now reaches 20,000 deletions a second, with at most 21 files (one run).
- **Rejected:** One mutable list of all deletions with their timestamps. A lookup would visit every deletion that overlaps its key, as when a queue deletes a growing prefix.
- **Cost:** The first scan after a range deletion copies the memtable's ranges, 48 bytes each.
- **Limit:** No write is refused for the number of a region's files, so a load that flushes faster than it is compacted still adds files.
- **Test:** `TestRangeDeletionsTakeNearlyLinearMemory`, `TestEachStateOfRangeTombstonesMatchesAModel`.
