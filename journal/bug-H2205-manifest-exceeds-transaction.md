# H2205: a manifest of 16 MiB ended its owner, and could not be assigned again

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** With compaction paused, merges and flushes gave a region with bounds of 4,000 bytes about 2,080 files. Its next flush ended the incarnation, and the region stayed unreadable.
- **Cause:** Nothing kept a manifest below the size of a transaction, and each file reference repeats both bounds.
- **Fix:** From 4 MiB of manifest a region is compacted even during a pause. From 8 MiB it refuses writes and ingestions, and no split or merge may produce more.
- **Rejected:** Storing the bounds once, which changes the format and only raises the number of files at which it happens. Only refusing, which would stop a region's writes for as long as the pause.
- **Cost:** The scheduler computes the size of each manifest that it plans.
- **Limit:** A region that an earlier release has taken to 16 MiB stays unassigned.
- **Test:** `TestLargeManifestIsCompactedDuringAPauseAndRefusesWritesAtItsLimit`. The refusal of a split or merge has no test.
