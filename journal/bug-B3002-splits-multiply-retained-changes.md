# B3002: after splits, every server stores a whole copy of the parent's retained changes

Status: open. One fix was tried, and did not suffice.

- **Found by:** a model that tested the core. 0.6.0 has it too.
- **Symptom:** A region with 160 MiB was split into 32, which the balancer spread over eight servers. The stored bytes rose from 482 to 1,257 MiB, with eight copies of each change file. By reading, they stay until the changes are discarded. No change is lost.
- **Cause:** The parts of a split refer to the same change files, and a move copies them whole. `RewriteSharedFiles` and the compaction after a split rewrite only sorted files.
- **Attempt:** `RewriteSharedFiles` also passed each change file of which the region has under a quarter to `mergeChangeFiles`. The same run then ended at 1,084 MiB, with up to five copies of a file. By reading, a move rewrites nothing if its target is already a replica, although its other replicas change. The originals also stay as long as one unmoved part refers to them. The prototype was unsafe too: beside the scheduler's merge of the same file, `ReplaceFiles` would keep both outputs, and the feed would repeat changes.
- **Remains:** Every part must rewrite its shared change files after a split, in the scheduler's one job, and before it moves. A change file is ordered by time, so each part would read all of it: 32 times the changes in this run. One pass that writes all parts' files would avoid that, but no job spans regions.
- **Test:** `TestMovesAfterSplitsKeepThreeCopiesOfTheChanges` is expected to fail, and did in 50 of 50 runs.
