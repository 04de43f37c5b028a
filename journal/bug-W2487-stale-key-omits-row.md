# W2487: for a second after a table was replaced, a query without key ranges answered from the old schema

Status: fixed

- **Found by:** a model that tested the fix of [B2422](bug-B2422-query-after-restore-fails.md). 0.6.0 has it too.
- **Symptom:** After `{meter_id:3}` was replaced by a table with `{meter_id:6}`, `WHERE meter_id = 123456` counted 0 rows. `LIMIT 0` showed the old columns.
- **Cause:** Only the servers check a cached schema. The constant fitted no key of the old one, so no request was sent.
- **Fix:** A table counts as checked only when a server has answered. The others are reloaded before the first row, or before an empty result.
- **Rejected:** A request for an arbitrary key. It would wait for a region that the query does not need.
- **Cost:** One request to the coordinators, about 0.5 ms on loopback, for each table that a statement with an empty result has not read.
- **Test:** `TestScanWithoutRangesFollowsAReplacement`, `TestNewStatementsSeeANewSchemaAtOnce`.
