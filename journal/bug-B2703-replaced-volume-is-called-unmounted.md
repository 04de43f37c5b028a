# B2703: a mounted replacement volume was reported as not mounted

Status: fixed in the messages and the manual; the wait is intended.

- **Found by:** a model that tried to break the fix of [L2362](bug-L2362-rolling-restart-without-mounts.md). No release has this bug.
- **Symptom:** A volume that was a whole file system was replaced by a mounted directory of another. `/healthz` said that the disk was not mounted, until `declare-gone`.
- **Cause:** A container sees exactly that mount if its host has not mounted the disk.
- **Fix:** The messages say that the mount is unlike the last one, and name both remedies. The manual names this case.
- **Rejected:** Accepting it, which would restore L2362 for containers whose volume is a whole disk.
- **Test:** `TestOnlyAMissingMountKeepsAnEmptyDirectoryProvisional` checks the messages.
