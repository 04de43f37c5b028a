# B2783: a mount that a later one hid passed for a replaced disk

Status: fixed.

- **Found by:** a model that tested the operator's tools, in the fix of [L2362](bug-L2362-rolling-restart-without-mounts.md).
- **Symptom:** With the journal's disk mounted before the data disk above it, a rolling restart moved the journals into the mount points.
- **Cause:** The mount table still lists a hidden mount, and the server took the longest mount point.
- **Fix:** A mount does not count if it or one of its parents has a sibling above it.
- **Test:** `TestMountThatALaterOneHidesIsMissing`.
