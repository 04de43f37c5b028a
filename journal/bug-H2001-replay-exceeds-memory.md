# H2001: one crash took the other servers to 2.8 times their budget

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** After saturating writes to 3,000 regions a server at 256 MiB, one crash took the survivors to 671 and 708 MiB. Under a container's limit all servers then died again and again, without load.
- **Cause:** A replay had no admission. Each batch of 256 regions ran 32 replays, each of which fetched eight whole segments for all waiting regions. The holders cached half of the engine's memory, and all records entered the memtables before any region flushed. Regions, standbys and the buckets of request ids also had about 60 MiB that no account counted.
- **Fix:** All replays of a server share one bounded buffer, and wait while its write buffers are full. The holders filter for a whole group, in smaller chunks. The cache gives up the overhead. See [the decision](replay-admission.md), which has the runs.
- **Rejected:** See the decision.
- **Cost:** A log whose unflushed records exceed 20% of the engine's memory is read more than once. With thousands of regions the block cache is smaller, by 5 KiB for each region and standby. `ReadLogRequest` has a new field, which older holders ignore safely.
- **Limit:** One region opens whole, and regions with an undecided tail are not counted. [H2820](bug-H2820-lagging-standbys-exceed-memory.md) and [H2821](bug-H2821-takeover-of-many-regions-waits-for-flushes.md) followed.
- **Test:** `TestReplayGroupsKeepToTheirCapacityAndServeEveryRegion`, `TestReplaysWaitForMemoryAndContinueWhenItIsFreed`, `TestUndecidedRegionsDoNotBlockTheReplaysThatReplaceThem`, `TestCacheGivesUpTheOverheadOfRegionsAndStandbys`.
