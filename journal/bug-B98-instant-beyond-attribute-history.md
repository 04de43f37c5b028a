# B98: a restore refuses an instant beyond the attribute history

Status: open. `TestInstantBeyondTheAttributeHistoryIsRestored` is expected to fail.

**Found by** an independent model reviewer, comparison of the changed tests with the promises.

**Symptom.** After twelve changes of a 20 KiB attribute, `snapshot restore --at` refuses a new table at six of the twelve instants that follow them. Release 0.4.0 promises any instant of the retention. The rows still [restore into an existing table](bug-B85-attribute-history-refuses-rows.md).

**Cause.** The history of [W78](bug-W78-attributes-of-a-deleted-base.md) is bounded, because it is part of the table's record.

**Failed attempt.** Using the attributes of an earlier base gave a wrong result, which was W78.

**Rejected, by reading the code.** Keeping each base whose change the history has dropped is exact. But each holds a part for every region, and all tables share 200,000 parts, so one table's alterations would end the restores of the others. A report in the change log would pause the writes of every region at each change of an attribute.

**Remains.** A metastore record for each change would remove the bound, but alterations could then fill the metastore. It was not tried.
