# W620: a move compacted one of the files that precede a schema change

Status: fixed.

- **Found by:** seed 124544 of the cluster's simulation, at 6ccb9b12, in [the second check of 0.6.0](promise-check.md#the-check-of-060-under-overload). No release has the bug.
- **Symptom:** A server panicked after it had committed a manifest whose files precede a schema change that the manifest lacks. On real processes, one `region move` after five splits and a `table alter`, with compactions paused, ended three of five servers, as each took over the region. A test of the engine also showed an overwritten version that reappeared under a raised `--max-versions`, and a requested compaction that ended without merging the files.
- **Cause:** Since 80e3f8f7, a move first rewrites each file of which a split has left the region a small part, one at a time. Files that precede a schema change are one source under the previous limits, so they must be compacted together; every other caller knew that, and no test called this one. The marks of a requested compaction or erasure were lost in the same way.
- **Fix:** The move copies such files whole. A compaction refuses a part of that group before it writes anything.
- **Test:** `TestRewriteOfSharedFilesKeepsTheGroupOfASchemaChange`, `TestRewriteOfSharedFilesKeepsARequestedCompaction` and `TestCompactionRefusesAPartOfTheGroupOfASchemaChange`.
