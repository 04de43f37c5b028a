# B2422: a query that began after a drop and a restore failed with 42P01

Status: fixed before its release

- **Found by:** a model that tested the fix of W2003.
- **Symptom:** For up to a second after a table was replaced, `SELECT … FROM meters UNION ALL SELECT … FROM readings` failed after its first rows.
- **Cause:** The plan had the cached id of the table. The servers refuse that at its first scan, and a statement is planned again only before its first row.
- **Fix:** Before the first row, a statement reloads the schema of each table that it has not scanned yet, and starts again if one has changed.
- **Rejected:** Leaving the id open until the first scan. A table that is replaced during the statement would then be read, which was W2003.
- **Cost:** One request to the coordinators for each such table. A join or a subquery has usually begun its scans by then.
- **Test:** `TestStatementReadsNoReplacementOfItsTable`.
