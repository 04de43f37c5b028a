# L2361: a rack without its mounts was accepted, and then took all three copies

Status: fixed before its release.

- **Found by:** a model that tested the fix of [L2006](bug-L2006-writes-without-journal-mounts.md).
- **Symptom:** One of two racks restarted on empty directories and was accepted. While the other was stopped, it acknowledged 8 writes, which were gone on the original disks.
- **Cause:** The leader accepted any number of machines in one rack, since no write is confined to one rack. That holds only while another rack is live.
- **Fix:** The exception is removed: three machines need a declaration, in any racks.
- **Rejected:** The exception for three racks or more. A staged stop or start of the cluster also leaves one rack alone.
- **Cost:** After the disks of a whole rack are replaced, an operator runs the plain `declare-gone` that `status` proposes. The simulation and `verify` now do so after `destroy_rack`, within the same 30 s.
- **Test:** `TestNewDisksOfAWholeRackNeedADeclaration`.
