# H420: a requested move or merge waits while one link is relayed

Status: open. `TestMergeCompletesWhileItsOwnersUseARelay` is expected to fail.

- **Found by:** seed 110639 of the cluster's simulation, at db37ffee. It was not repeated on real processes.
- **Symptom:** The link between the owners of two adjacent regions failed as their merge began. Relays were found after 3.9 s, but the merge waited 33 s, until the link worked again. Reads and writes were served.
- **Cause:** `checkLinkToTarget` refuses a move to a server that the owner reaches only through relays, and the leader repeats that same move. The [refusal is deliberate](partial-partitions.md), because the target may not have found its own routes yet, but it has no time limit. It dates from c0c642a6, and is the same in 0.5.0. A requested move to that server meets the same check.
- **Tried:** Without the check, the test passes in 3 of 3 runs. That was not kept, because it restores the move to a target that cannot yet read the region's files.
- **Not tried:** The target could confirm that it reads those files, in place of the check. Or a merge could move both regions to a third server.
