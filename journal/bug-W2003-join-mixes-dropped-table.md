# W2003: a join mixed a dropped table with its replacement

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A table was dropped and restored while a cursor read a join. The result had 54,777 rows of the first table and 45,223 of the second, and no error.
- **Cause:** Only one scan compared the identities of its pages. Each batch of a join, and each run of a subquery, started a new scan by the table's name. So did the batches of a scan with key times, and the passes of an export.
- **Fix:** A statement looks up each name once, and keeps the table's id with its schema. Its scans use a handle that sends no request to a later table, and servers refuse one for a dropped table. If that happens before the first row, the statement is planned again. Scans with key times and exports use such a handle too.
- **Rejected:** Binding a name at its first scan. A join could then read one table from before a restore of both, and the other from after it.
- **Cost:** For up to 1 s after a replacement, the cached id is the old one. A query that has returned rows of another table by then fails, and a repetition succeeds.
- **Test:** `TestStatementReadsNoReplacementOfItsTable`, `TestKeyTimeScanReadsNoReplacementOfItsTable`.
