# B922: during an upgrade, `table schema` succeeded and its queries failed

Status: fixed. No release has schemas.

- **Found by:** `verify --upgrade-from` with the binary of 0.5.0, once it sent queries.
- **Symptom:** The command succeeded before `upgrade finalize`. SQL and ranges of key times then failed with `method 28 is not served on this port`, on each server of 0.5.0.
- **Cause:** Only a leader of this release checks the cluster version. One of 0.5.0 stores a schema as any other attribute.
- **Fix:** `SetSchema` checks the version too. It takes that from the table's routes, because the status needs an admin certificate.
- **Test:** The run of `verify --upgrade-from` in `.ci/upgrade`, which had 584 violations without the fix.
