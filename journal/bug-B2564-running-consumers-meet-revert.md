# B2564: after a revert within 3 s, `replicate` applied the other history before it was refused

Status: fixed.

- **Found by:** a model that tried to break the fix of [L2445](bug-L2445-consumers-continue-reverted-cluster.md).
- **Symptom:** The copy had rows of both histories.
- **Cause:** `replicate` checked the source's history by a timer, and not before a repeated round, a scan for a raised TTL or a copied schema. It and `backup --follow` also went on unchecked if the leader took over 1 s, which is likely just after a restart. A first copy had no position until its first round.
- **Fix:** A reverted cluster starts in a new epoch of the metastore, and each server names its epoch in the first reply of a connection. `consumer.HistoryGuard` follows each read and precedes each output. If a server has named an epoch that it has not accepted, it needs the leader's answer, without a timeout. A starting server has not read the epoch yet, so it refuses these consumers' connections.
- **Images after the last position:** They passed the check, although the output had changes that they lacked. That was a window of 3 s, or of a whole outage of the leader. A position now also names the newest change that was read after it, and in a new epoch the feed must still have that change.
- **Rejected:** A position for each round with changes: five writes of the metastore a second for each copy, and none without a leader. A check of the leader in each round, or after each new connection: changes would no longer be copied without a leader. An epoch in each page of changes: that format has no optional field, and scans would lack it.
- **Cost:** Two optional fields in the identification, and one in a position, which can hold a row key. If all coordinators and a server restart, and the leader is lost again before the check, the consumer waits for one. Servers of 0.6.0 name no epoch, and only the timer covers them.
- **Test:** `TestRoundAfterARestartOfTheSourceAwaitsItsHistory`, `TestFollowerWritesNoSegmentOfANewEpochWithoutALeader`, `TestCallerThatRefusesAStartingNodeConnectsAfterItsStart`, `TestRevertToImagesAfterTheLastPositionIsRefused`, `TestFollowerWritesNoChangeThatRecentImagesLack`. `TestNewConnectionsWithinAnEpochNeedNoLeader`, `TestEveryKindOfChangeIsFoundAgainInANewEpoch` and `TestProcessesWaitWhileEveryServerOfTheSourceIsStarting` guard the other direction.
