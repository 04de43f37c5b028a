# H3160: a range restore into far fewer regions gathers the range on three disks

Status: open. It is what the fix of [H3004](bug-H3004-restore-into-merged-region.md) leaves.

- **Found by:** the model that fixed H3004. 0.6.0 has it too.
- **Symptom:** That of H3004, if the range lacks the snapshot's boundaries: after `region merge`, or after merges by an earlier release. By reading, the same holds for a backup without a snapshot in the cluster, and for a snapshot of another table. No data is lost.
- **Cause:** A range restore links each part into the region that has its keys, whatever size results.
- **Attempt:** Splitting first was measured with `region split`, at 39 keys of a merged table that had 61 regions, on five disks at 34%. Each case ran once.

  | Before the restore | Fullest disk | Refused puts of 100 |
  | --- | --- | --- |
  | Nothing (the tester's run) | 94% | 89 |
  | Splits | 72% | 0 |
  | Splits, and 45 s for the balancer | 73% | 0 |

  So splitting helps, but the stored bytes still rose by 70%: the files are copied to the new regions' replica sets, and the snapshot pins the originals. It was not built into the restore.
- **Remains:** A restore must split at the parts' boundaries, and give each new region the replica set of its part, before it links a file. That needs a split and a move for each part, which must resume on another leader, and yield to the balancer's own steps.
- **Test:** `TestRangeRestoreIntoFewerRegionsGathersNoParts` is expected to fail. It checks the gathering, not the full disks.
