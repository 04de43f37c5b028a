# B2802: each restore base left a record in the metastore for ever

Status: fixed. The records that earlier releases have left stay.

- **Found by:** a model that read 0.6.0.
- **Symptom:** The metastore grows by four records for each table and change retention. By calculation, 3,000 tables with a retention of an hour add 288,000 a day, and the coordinators' restart [takes longer with each](bug-H2016-coordinators-restart-slowly-with-snapshots.md).
- **Cause:** A name's key is never deleted, because its revision refuses a delayed duplicate of the creation. Each base has a new name.
- **Fix:** The bases of a table share one such key, which holds the latest id. A creation with a lower id does nothing.
- **Rejected:** Deleting the key with the base. A delayed duplicate could then bring back an old id, by which bases are ordered.
- **Limit:** Each backup and each dropped table still leaves one key.
- **Test:** `TestRestoreBasesOfATableLeaveOneRecordAndNeverReturn`.
