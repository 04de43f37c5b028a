# L2522: an upgrade ended the wait for missing mounts

Status: fixed.

- **Found by:** a model that tried to break the fix of L2360
- **Symptom:** Three servers of 0.6.0 restarted without their mounts, and the cluster waited. After their upgrade on the same empty directories, a region acknowledged 8 writes, which the later `--accept-data-loss` dropped.
- **Cause:** The guard of 0.6.0 exempted every server that registers a data disk. But the earlier release had already registered the empty one, so the server was not provisional either. No release has this bug.
- **Fix:** The guard has no exemption. No write is acknowledged, and all 800 rows remain. After such an upgrade the original disks count as other ones, so their return needs the plain `declare-gone` that `status` proposes; the script reports that wait as a failure.
- **Test:** `TestRegionsAwaitTheDisksOfAnEarlierReleaseAfterItsUpgrade`.
