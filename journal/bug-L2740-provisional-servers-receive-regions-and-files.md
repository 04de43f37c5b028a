# L2740: a clean stop handed regions to unmounted servers, and repair copied new files to them

Status: fixed.

- **Found by:** a model that tested the core under faults. One that tested the operator's tools found the second half too (L2784). The fixes of L2006 and L2362 were incomplete.
- **Symptom:** Three servers of one replica set restarted in turn without their mounts. They then owned regions and held every copy of new files. After the remount, the proposed `--accept-data-loss` brought overwritten values back.
- **Cause:** The [rule](provisional-disks.md) was applied where the leader assigns regions and where a file is written. An owner's own choice of a successor lacked it. Repair took a member of the replica set for a holder of every file, so it moved each new file from its substitute to the provisional member.
- **Fix:** An owner's successors and standbys exclude provisional servers. `ensureCopies`, through which every repair and move copies, sends them no file, and repair treats them as absent servers.
- **Cost:** The files of a replaced disk return only after its acceptance.
- **Test:** `TestUnmountedServersReceiveNoRegionAndNoFile`, `TestCleanStopHandsNoRegionToAnUnmountedServer` and two mutants.
