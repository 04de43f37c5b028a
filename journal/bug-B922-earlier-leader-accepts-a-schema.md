# B922: during an upgrade, `table schema` succeeded and its queries failed

Status: fixed. No release has schemas.

- **Found by:** `verify --upgrade-from` with the binary of 0.5.0, once it sent queries.
- **Symptom:** The command succeeded before `upgrade finalize`. SQL and ranges of key times then failed with `method 28 is not served on this port`, on each server of 0.5.0.
- **Cause:** Only a leader of this release checks the cluster version. One of 0.5.0 stores a schema as any other attribute.
- **Fix:** The client checks the version too; see [L1030](bug-L1030-earlier-leader-drops-erasure-deadline.md).
- **Test:** The run of `verify --upgrade-from` in `.ci/upgrade`, which had 584 violations without the fix.
