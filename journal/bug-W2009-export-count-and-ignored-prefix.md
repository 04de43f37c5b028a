# W2009: `export` counted rows that it skipped, and `--group-by-time` ignored the prefix

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A typed export printed 3 rows for a file of 2. `--group-by-prefix 3 --group-by-time day` gave a group for each meter instead of each feeder.
- **Cause:** The export counted before it decoded the key. With a schema, the group was always the key before its time.
- **Fix:** The export counts the keys that fit. A prefix length that does not end at the key's time is refused, with the advice to use SQL.
- **Rejected:** Merging the meters' groups in the client. The rows of a feeder and a day are not adjacent, so it needs memory for every period, which SQL already budgets.
- **Test:** `TestTypedCommandsAgreeOnOtherKeys` and `TestAggregateWithASchemaChecksKeysValuesAndThePrefix`.
