# L2006: servers without their journal mounts acknowledged writes

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** After a clean stop, four servers started without the mounts of `--journal-dir`. They were healthy and acknowledged 8 writes. With the mounts back, every region waited for `--accept-data-loss`, which dropped those writes.
- **Cause:** The guard of [H109](bug-H109-writes-on-wrong-directories.md) asked only for files, and the mounted data disks confirmed them.
- **Fix:** A server on another journal or data disk is [provisional](provisional-disks.md). Three at once stay so until they return to their disks, or an operator names them.
- **Rejected:** Refusing an empty journal directory. That adds a step to each replacement of a disk, and the step's trace in a mount point defeats it, as in [L2009](bug-L2009-stale-identity-in-mount-point.md).
- **Cost:** Replacing the journal disks of three machines at once needs a plain `declare-gone`.
- **Test:** `TestNoStartOnOtherDirectoriesLosesAWrite`, `TestReplacedJournalsOfAllServersNeedOnlyAPlainDeclaration`, `TestReplacingEachDiskInTurnNeedsNoOperator`.
