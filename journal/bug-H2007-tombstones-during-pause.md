# H2007: a get of a row with many column deletions took twice the budget

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** With compaction paused, 2.5 million columns passed through one row. A get of one column then took a server of 256 MiB to 529 MiB.
- **Cause:** A read holds all tombstones of its row. [The compaction that bounds them](bug-H8-column-tombstones.md) did not run during a pause.
- **Fix:** A region with a marked file is compacted during a pause too. The peak is 137 MiB (one run).
- **Rejected:** Refusing the read. The compaction after the pause would hold the same tombstones.
- **Cost:** A pause no longer stops that compaction, nor one that a command has requested and a failover has interrupted.
- **Limit:** Tombstones still accumulate above an unreadable file ([B117](bug-B117-unmeasured-memory.md)).
- **Test:** `TestPauseDoesNotKeepManyTombstonesOfOneRow`.
