# H2461: range deletions with keys of 2 KB took a server to 1.3 to 1.9 times its budget

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** 64 callers deleted disjoint ranges with keys of 2 KB in one region, and its server of 256 MiB took up to twice that.
- **Cause:** An open file keeps all its range tombstones in memory, and nothing bounded their sum, because ranges that hide little make no purge due. A compaction also built the request ids of all inputs whole, with their results, in a buffer that doubled. Both blocks were then copied for compression and again when read. None of that was charged.
- **Fix:** The scheduler sums the range tombstones of all regions. Above 1/32 of the engine, the regions with most are purged, even during a pause. Above 1/8 they also refuse range deletions, and above 3/8 even those that have waited 2 s. Request ids are written in parts of 1/64 of the engine. A large block without a codec is decoded in place, and both blocks wait for the memory of large cells. The script peaked at 219 MiB of 256 instead of 420, 93 of 128, and 474 of 512 with keys of 4 KB. Appends with results of 4 KB peaked at 222 of 256.
- **Rejected:** A reference in place of a range deletion's result would give retries an unknown outcome. Dropping tombstones that hide nothing at the flush helps only for empty ranges. Several output files for the ids would be merged again by the next tier.
- **Cost:** A region is purged for each 4 MiB of range tombstones at a budget of 256 MiB, about 45,000 with short keys. A request block above 1/64 of the engine is no longer compressed. The script made 45,000 deletions instead of 50,000. The format is unchanged.
- **Test:** `TestTombstonesOfManySmallFilesAreCompactedDuringAPause`, `TestDeletionsAreRefusedWhileNoCompactionDropsTheirTombstones`, `TestCompactionCopiesLargeResultsInParts`.
