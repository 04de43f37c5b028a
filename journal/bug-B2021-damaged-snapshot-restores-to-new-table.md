# B2021: a damaged snapshot was restored to a new table, and a copy accepted a schema change

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** The restore exited with 0 although a range restore had just found the damage, and the table gave `ErrCorrupt`.
- **Cause:** Only a range restore read the rows.
- **Fix:** A restore to a new table, and an undrop, read each part of which a holder knows a damaged copy, and refuse it if no copy of a block is intact. A copy refuses the definitions of other writers.
- **Rejected:** Reading every part. An undrop of a large table would take hours, and a new table replaces no rows.
- **Cost:** One more survey of the holders. Damage that no read and no scrubber has reached yet is found only in the new table, as in any other.
- **Test:** `TestSnapshotWithoutIntactCopyIsNamedAndRestoresNoNewTable`, `TestCopyRefusesAnotherWritersDefinition`.
