# L2360: with mixed releases, servers without their mounts lost writes again

Status: fixed before its release.

- **Found by:** a model that tested the fix of [L2006](bug-L2006-writes-without-journal-mounts.md).
- **Symptom:** Under new coordinators, unmounted servers of 0.6.0 acknowledged 8 writes that were then dropped. Under a leader of 0.6.0, new servers without their data disks flushed into the mount points, and 0 of 808 rows remained.
- **Cause:** [Provisional disks](provisional-disks.md) need a new server and a new leader, and the guards of 0.6.0 were deleted on both sides.
- **Fix:** The leader keeps the guards of H109 and H119 for servers that register no data disk. Under an earlier leader, a server accepts a new data disk beside its former journal only while fewer than three servers are provisional or down.
- **Rejected:** Marking earlier servers as provisional when a coordinator relays their registration. Under an earlier leader, nobody would end that state.
- **Cost:** Two files that can go once 0.6.0 can no longer join. Until every node is upgraded, L2006 and L2007 can still occur.
- **Test:** `TestRegionsAwaitTheDisksOfAnEarlierRelease`, `TestServerAcceptsItsDisksForAnEarlierLeaderUnlessThreeLackOnlyTheirDataDisks`.
