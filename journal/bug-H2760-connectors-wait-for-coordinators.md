# H2760: without the coordinators, `pandas.read_sql`, `import` and a change stream's first call failed

Status: fixed

- **Found by:** a model that tested the code after 0.6.0, which has it too.
- **Symptom:** With two of three coordinators killed, those three waited for 60 s or more, while other reads and writes went on.
- **Cause:** Each began with a request that needs the coordinators: the list of tables for `pg_catalog`, the table's definition, and its regions.
- **Fix:** `extension.FetchCurrentOrLastKnown` waits 3 s for that request, and then asks the servers alone: for the catalog of one with a lease, or for samples of the keys. `ListTablesRequest.accepts_last_known` is new; a server of 0.6.0 ignores it and waits, as before.
- **Rejected:** The 50 ms of `DescribeLastKnown`. A query's stale schema is detected by the servers, but a new table that the catalog omits, or a missed record of an interrupted import, is not. So a late coordinator must not suffice.
- **Cost:** Without the coordinators, each statement on the catalog takes 3 s, and may omit a table that was created just before their loss.
- **Test:** `TestCatalogNeedsNoCoordinator`, `TestImportWithoutBulkNeedsNoCoordinator` and `TestInitialPartitionsNeedNoCoordinator`.
