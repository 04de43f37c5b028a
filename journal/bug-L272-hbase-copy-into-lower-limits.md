# L272: the copy from HBase discarded versions, and its comparison exited with 0

Status: fixed.

- **Found by:** a model's audit, by reading.
- **Symptom:** A target with the default of one version kept one of HBase's versions, and a shorter TTL expired cells. The advised VerifyReplication exits with 0 if rows differ.
- **Fix:** `InitialCopy` refuses a target that lacks a family, or has fewer versions, a shorter TTL, or a TTL with fewer minimum versions. `CompareTables` runs VerifyReplication, and exits with 1 if it counts a differing row.
- **Tests:** `MigrationTest.refusesTargetWithLowerLimits`, and `peers/hbase/check-migration`.
