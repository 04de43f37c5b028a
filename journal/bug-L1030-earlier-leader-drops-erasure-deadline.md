# L1030: a leader of release 0.5.0 confirmed an erasure deadline that it did not store

Status: fixed.

- **Found by:** running this release's `table create`, `table alter` and `table schema` on a cluster of release 0.5.0.
- **Symptom:** `--erasure-deadline 90d` succeeded, and the table kept the default of 7 days, also after the upgrade. No row was lost. `table schema` succeeded too. Its schema was stored as an attribute that 0.5.0 does not interpret, and worked after the upgrade, but nothing had checked its families. Until then, SQL failed with "method 28 is not served".
- **Cause:** Only a leader of this release compared the request with the cluster version. An earlier one ignores an unknown field.
- **Fix:** The client reads the cluster version before it sends either to create, alter or restore a table. Version 4 excludes an earlier leader.
- **Test:** `TestEarlierLeaderReceivesNoDefinitionOfVersion4`.
