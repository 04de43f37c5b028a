# H42: a spare segment that was never used blocks the failover

Status: limit. `TestUnusedSpareDelaysRecoveryUntilAllItsServersReturn` asserts the wait and its end.

**Found by** an independent model tester, leases.

**What remains.** If the owner and the two other servers of a spare segment fail together, its regions wait for them, although the active segment has two live replicas.

**Why the wait must stay.** A writer switches to a spare without telling the metastore or the peers that it leaves, since those may be what has failed. The survivors therefore cannot tell a log that ended from one that went on in the spare. `TestSurvivorsCannotTellWhetherASpareWasUsed` runs both histories: their answers are equal, and in one the spare alone has an acknowledged record. Ending the wait would lose it.

**Considered, and not built.**

| Change | Why not |
| --- | --- |
| Commit each switch to the metastore | Writes would stop at any lag without a coordinator majority, against AVL-6. |
| Require the consent of a former peer | Writes would stop when both peers fail, which is what that spare is for. |
| Record the use of a spare on the owner's disk, or in its supervisor | The record is lost with the owner's machine. A clean stop needs none: it stores the log as final (`TestCleanShutdownLeavesNothingToAwait`). |
| Omit the spare without both peers | Every other spare is as fatal a triple, and the loss of a rack with both peers would wait for a commit. |

The guarantees state the wait for every open segment.
