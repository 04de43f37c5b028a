# B2021: a damaged snapshot was restored to a new table, and a copy accepted a schema change

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** The restore exited with 0 although a range restore had just found the damage, and the table gave `ErrCorrupt`.
- **Cause:** Only a range restore read the rows.
- **Fix:** A restore to a new table reads each part of which a holder knows a damaged copy, and refuses it if no copy of a block is intact. A dropped table is exempt (B2561). A copy refuses the definitions of other writers.
- **Rejected:** Reading every part. The restore of a large table would take hours, and a new table replaces no rows.
- **Cost:** One more survey of the holders. Damage that no read and no scrubber has reached yet is found only in the new table, as in any other.
- **Test:** `TestSnapshotWithoutIntactCopyIsNamedAndRestoresNoNewTable`, `TestCopyRefusesAnotherWritersDefinition`.
