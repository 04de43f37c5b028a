# L2445: a running follower and `replicate` continued on a reverted cluster, and a recent clone passed the check

Status: fixed.

- **Found by:** a model that tested the fix of L2240.
- **Symptom:** A restore returned a state that never existed, a copy differed from its source for good, and the clone of a running cluster extended its segments.
- **Cause:** The follower checked its history only at the start, a copy recorded no position, and writes of rows advance no revision.
- **Fix:** Each position is a write of the metastore, so no earlier image has it. A follower checks and renews its position before each segment. `replicate` does so at its start, at its end, and before a round every 3 s.
- **Rejected:** A position for each round of `replicate`, which would wait for the coordinators.
- **Cost:** One metastore write every 3 s for each follower and copy. Without a leader, each waits 1 s for it, and goes on within the epochs that it has checked ([B2564](bug-B2564-running-consumers-meet-revert.md)).
- **Test:** `TestEachSegmentHasNewPositionOfItsFollowersHistory`, `TestSourceWithAnotherHistoryChangesNoCopy`.
