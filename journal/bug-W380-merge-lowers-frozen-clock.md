# W380: a merge during a freeze lets a replay revive an expired cell

Status: fixed. No release had it.

- **Found by:** an independent model reviewer of the fix of [B116](bug-B116-no-merge-during-hold.md), with a Go test.
- **Symptom:** One region's server outlived the coordinators by two minutes, and a cell expired there. Expiry then froze, and the emptied region merged before the first snapshot of the freeze. A restore to a later instant had that cell.
- **Cause:** The merged region took the earlier TTL clock of its neighbor. The replay took the frozen clocks from a snapshot that followed the merge, and the cell from a base that preceded the freeze. A `backup --follow` that is stopped at the start of a freeze has the same order of events.
- **Fix:** In a table with a change retention, regions with different frozen clocks do not merge until `clock confirm`, as in release 0.5.0. Other tables have no replay.
- **Rejected:** A mark in the merged manifest could make the replay refuse. That exchanges a delayed merge for a refused restore.
- **Tests:** `TestMergeDuringAFreezeMakesNoReplayReviveACell`, `TestBalancerMovesNoRegionWithRetainedChangesForAMergeDuringAFreeze`.
