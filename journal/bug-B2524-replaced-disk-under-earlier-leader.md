# B2524: under a 0.6.0 leader, a replaced data disk beside two dead servers stops writes, and `status` does not name it

Status: fixed before its release. The wait itself stays, as under an upgraded leader.

- **Found by:** a model that tried to break the fix of L2360.
- **Symptom:** Servers were upgraded before the coordinators. Two of five were down, and a third got a new data disk. Writes failed, and `status` showed that server as `active`.
- **Cause:** The server stays [provisional](provisional-disks.md), because all three may lack only their mounts. The earlier leader cannot see that state.
- **Fix:** Under such a leader, the server reports the state and its remedy as an impairment, which that leader's `status` shows. So does a server with an unmounted directory. After `declare-gone` of the two, the write succeeded within 15 s.
- **Rejected:** Accepting the disk, which is [L2360](bug-L2360-mixed-releases-without-mounts.md).
- **Cost:** For a minute after the wait, that leader prefers other servers for regions.
- **Test:** `TestServerAcceptsItsDisksForAnEarlierLeaderUnlessThreeLackOnlyTheirDataDisks`. It replaces a script that expected the write without a declaration.
