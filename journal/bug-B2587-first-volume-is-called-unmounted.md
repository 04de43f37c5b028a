# B2587: a container's first volume was taken for a missing mount

Status: fixed.

- **Found by:** a model that tried to break the fix of [L2362](bug-L2362-rolling-restart-without-mounts.md). No release has this bug.
- **Symptom:** A server had `/data` on its root file system, and then got the empty volume `/srv/data:/data`. It failed `/healthz` until `declare-gone`.
- **Cause:** Its path within the file system gained a prefix, as it does when a host's disk is not mounted.
- **Fix:** A directory that was on the root file system has no mount to lose.
- **Test:** The case `first volume` of `TestOnlyAMissingMountKeepsAnEmptyDirectoryProvisional`.
