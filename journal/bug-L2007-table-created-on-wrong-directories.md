# L2007: a table that was created without the mounts was lost

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** All servers started without their mounts. The existing table waited, but a new one took 500 rows, which were gone on the original disks. In 2 of 9 runs the intact table then waited too.
- **Cause:** The guards of [H109](bug-H109-writes-on-wrong-directories.md) and [H119](bug-H119-empty-region-on-wrong-directories.md) ran only in a reassignment, and knew no region with a final log and no file.
- **Fix:** The state now belongs to the server: a [provisional](provisional-disks.md) one is no candidate of any planner, and receives no copy.
- **Rejected:** Creating and assigning no region while another one waits. One lost region would then stop every failover of a large cluster.
- **Cost:** After the loss of all disks, `table create` too waits for `declare-gone`.
- **Test:** `TestNoStartOnOtherDirectoriesLosesAWrite`, `TestLastHolderOfAFileStaysProvisional`.
