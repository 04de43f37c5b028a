# B117: other loads may exceed the memory limits

Status: fixed for column deletions. Stalled writes kept to the limit, and the other two loads are bugs of their own.

- **Found by:** a model review of the journal, which suspected four limits of earlier fixes.
- **Column deletions above an unreadable file** ([H8](bug-H8-column-tombstones.md)): a test of the engine with a blocked compaction showed that they accumulate. So did those of many small files during a pause, none of which reached the limit by itself. The request for a full compaction now counts a region's files together, and column deletions are refused while those of one row may have a quarter of the engine. Only files that the running process has written are counted, so a restart or a move permits as much again.
- **Stalled writes** ([H78](bug-H78-stalled-writes-block-large-reads.md)): not reproduced. One of three servers of 256 MiB was stopped for 12 s beside 128 writers and 32 readers. Values of 300 kB, 4 MB and 16 MB gave peaks of 217, 217 and 247 MiB, in one run each.
- **Files of snapshots:** reproduced as [H2825](bug-H2825-snapshot-files-exceed-memory.md).
- **A very wide row in `import --bulk`:** reproduced as [B2824](bug-B2824-import-holds-wide-row.md).
- **Cost:** A row that is used as a queue rewrites its region somewhat more often.
- **Test:** The cases `columns` of `TestTombstonesOfManySmallFilesAreCompactedDuringAPause` and `TestDeletionsAreRefusedWhileNoCompactionDropsTheirTombstones`.
