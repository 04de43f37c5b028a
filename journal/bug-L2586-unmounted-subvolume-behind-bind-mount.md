# L2586: a container's server took an unmounted subvolume of btrfs for a new disk

Status: fixed.

- **Found by:** a model that read the fix of [L2362](bug-L2362-rolling-restart-without-mounts.md). A second one showed it on processes, with a loop device.
- **Symptom:** A directory of a subvolume was bound to `--data-dir`. At the next start the host had not mounted the subvolume, and the server passed `/healthz` in the mount point, as in L2362.
- **Cause:** The mount table has the subvolume's name before the directory's path, and the path below the mount point lacks that name.
- **Fix:** The path within the file system starts at the subvolume.
- **Limit:** A host that itself binds a directory of a disk, and omits that mount, shows the container the same table as a replaced volume. The server is then accepted, and [L2585](bug-L2585-loss-accepted-beside-hidden-copies.md) refuses the loss on the way back.
- **Cost:** A volume that was a whole subvolume and becomes a directory needs `declare-gone`, as [a whole file system](bug-B2703-replaced-volume-is-called-unmounted.md) does.
- **Test:** The cases with subvolumes of `TestOnlyAMissingMountKeepsAnEmptyDirectoryProvisional`.
