# H97: after a short unmount, `backup --follow` stored nothing restorable

Status: not reproduced since the fix. The code still allows the narrower case in the [known issues](../README.md#known-issues).

- **Found by:** independent model tester, backups.
- **Symptom:** The command showed no lag, but the latest state was refused until the next backup.
- **Cause:** One segment was written below the mount point, and its descendants on the volume.
- **Fix:** After each segment the command opens its parent. If that fails and the newest backup has a gap, it resumes before the gap.
- **Test:** `TestFollowerCopiesAgainWhatItWroteToAnUnmountedVolume`.
- **Cost:** One read request for each segment. An older segment that is deleted later is still replaced only by a restart or the next backup.
