# H420: a requested move or merge waited while one link was relayed

Status: fixed.

- **Found by:** seed 110639 of the cluster's simulation, at db37ffee. It was not repeated on real processes.
- **Symptom:** The link between the owners of two adjacent regions failed as their merge began. Relays were found after 3.9 s, but the merge waited 33 s, until the link worked again.
- **Cause:** An owner [refused every move](partial-partitions.md) to a server that it reached through relays, because that server might not have found its own route back yet.
- **Fix:** The owner now asks the target to probe it, and moves once that succeeds. A target that depends on relays itself still refuses. It is impaired, and a request that names an impaired target gets `ErrInvalid` instead of waiting.
- **Tried:** Without any check the test passes too, but a region can then reach a target that cannot yet read its files.
- **Tests:** `TestMergeCompletesWhileItsOwnersUseARelay`, `TestOwnerKeepsRegionWhenItCannotReachTheTargetOfAMove`.
- **Cost:** The balancer's moves can copy files through a relay.
