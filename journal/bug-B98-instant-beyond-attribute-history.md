# B98: a restore refused an instant beyond the attribute history

Status: fixed.

- **Found by:** an independent model reviewer, comparison of the changed tests with the promises.
- **Symptom:** After twelve changes of a 20 KiB attribute, `snapshot restore --at` refused a new table at six of the twelve instants that follow them. Release 0.4.0 promises any instant of the retention.
- **Cause:** The history of [W78](bug-W78-attributes-of-a-deleted-base.md) has at most 1,000 changes and 32 KiB, because it is part of the table's record, which every server holds.
- **Fix:** The transaction of an alteration also stores the change under a [key of its own](../docs/formats/metastore.md), which no mirror keeps. A restore combines those with the table's history. Every five minutes, the leader deletes the changes that the table's oldest base has.
- **Rejected:** The attributes of an earlier base gave a wrong result, which was W78. By reading the code: keeping each base whose change the history has dropped is exact, but each pins the table's files and a part for every region. A report in the change log would pause the writes of every region at each change. Refusing an alteration at the limit would stop programs that work today.
- **Cost:** One more key in that transaction, and a listing every five minutes. Release 0.6.0 ignores the keys, so nothing is migrated; after a rollback it neither adds nor deletes them.
- **Limit:** The records of all tables may take 32 MiB, so that alterations cannot fill the metastore. Beyond that, the tables with the most lose their oldest, and those instants are refused as before. Their rows still [restore into an existing table](bug-B85-attribute-history-refuses-rows.md).
- **Test:** `TestInstantBeyondTheAttributeHistoryIsRestored`, `TestInstantBeyondTheAttributeHistoryIsExactOrRefused`, `TestAttributeRecordsOfOneTableDisplaceNoOthers`, `TestAttributeRecordHasItsStoredForm`.
