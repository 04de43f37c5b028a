# H3042: coordinators that started before their mounts damaged their intact disks

Status: fixed.

- **Found by:** a model that tried to break the fix of L2014. Release 0.6.0 has it too.
- **Symptom:** All coordinators formed a group in their mount points, and their disks were mounted a few seconds later. All three disks then counted as damaged, and no restart helped until their checkpoint files were deleted.
- **Cause:** etcd kept its hidden database open, while each checkpoint opened its file by path, and so overwrote that of the mounted disk. Nothing noticed the mount.
- **Fix:** Checkpoints go through the directory in which etcd started. A coordinator exits within about a second when its data directory's path leads to another directory, as a server does.
- **Rejected:** The exit alone: a checkpoint is written in that second.
- **Cost:** One open directory, and one `stat` a second.
- **Test:** `TestRunningCoordinatorWritesNoCheckpointIntoAnotherDisk` and `TestCoordinatorExitsWhenItsDirectoryChanges`.
