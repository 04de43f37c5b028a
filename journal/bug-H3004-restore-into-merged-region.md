# H3004: undoing a range deletion from a snapshot filled the disks

Status: fixed. A restore into regions that are already merged remains as [H3160](bug-H3160-restore-into-fewer-regions.md).

- **Found by:** a model that tested the core. 0.6.0 has it too.
- **Symptom:** Two minutes after `delete-range --all`, a snapshot was restored into the table. Five disks went from 34% to as much as 94%, and 89 of 100 puts to another table got `ErrNoSpace`. Only dropping the snapshot ended that.
- **Cause:** The balancer had merged the emptied regions, and a restore links each part into the region that has its keys. One region got the whole table. Its files were copied to that region's replica set, and rewritten by each generation of splits, while the snapshot pinned the originals.
- **Fix:** The balancer merges no emptied region with a bound at which a part above 1 MiB starts, in any snapshot of the table. Restore bases count, and so do snapshots from before an undrop. The leader indexes those keys, so a pass visits no parts. In the same run, all 61 regions stayed, the disks stayed at 34%, and no put was refused.
- **Rejected:** Splitting before the restore. By hand, that refused no put either, but the disks reached 72%, because the new regions have other replica sets than the files. Keeping every emptied region that overlaps a part would let one old snapshot of a single region prevent all merges.
- **Cost:** Up to two empty regions stay for each such part, until the snapshot is dropped. They move like other regions.
- **Test:** `TestBalancerKeepsTheBoundariesOfASnapshotUntilItsDrop`, `TestBalancerMergesDespiteSmallSnapshotsAndThoseOfOtherTables`.
