# H97: after a short unmount, `backup --follow` stored nothing restorable

Status: fixed.

- **Found by:** independent model tester, backups.
- **Symptom:** The command showed no lag, but the latest state was refused until the next backup.
- **Cause:** One segment was written below the mount point, and its descendants on the volume.
- **Fix:** After each segment the command opens its parent. If that fails and the newest backup has a gap, it resumes before the gap.
- **Two more cases:** After 10 s without its volume, the command wrote a full backup below the mount point. Backups now note the mount points of their path, and count the location as unavailable while one has its parent's device. An older segment that was deleted stayed missing until the next backup. The command now lists the segments every 5 minutes, and copies the changes again, or takes a backup if they are older than half the retention.
- **Tests:** `TestFollowerWritesNothingBelowAMountPoint`, `TestFollowerReplacesAnOlderSegmentThatWasDeleted`, `TestFollowerCopiesAgainWhatItWroteToAnUnmountedVolume`.
- **Cost:** One read request for each segment, and the listing. A bind mount within one file system, or a volume that is absent at the start, is not recognized. The path then names an ordinary directory, which gets a complete backup. Once the volume is mounted, the command logs an error and takes another backup there.
