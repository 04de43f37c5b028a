# H1060: a move waits for a holder that accepts no connections

Status: fixed.

- **Found by:** seed 143679 of the simulation, at 05fbf1e1.
- **Symptom:** A merge waited 41 s, until one of four servers accepted connections again. Reads and writes went on.
- **Cause:** That server kept its lease through its outbound connections, so the planner left it in the replica set of the merge's move. The owner checks each copy that stays, and could not reach it. Whether an earlier commit has the same wait was not tested.
- **Fix:** The planner chooses a server that the leader cannot reach only if no other qualifies.
- **Tried first:** a substitute in the owner's relocation, for a slow and suspected holder. The seed's history stayed the same.
- **Test:** `TestMoveKeepsAServerThatAcceptsNoConnectionsOnlyIfNoOtherExists`. The seed passes, but with a different history, which alone would prove little.
- **Second reader:** The fix also left out the region's owner, which a recovery without another choice can give such a server. It would then have had no local copies. The owner is now exempt: `TestOwnerThatAcceptsNoConnectionsStaysInItsReplicaSet`.
