# W2008: `aggregate` summed rows that the schema rejects

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** With a row `ID#total`, `aggregate` gave 700 and SQL 350. It also summed `1.5` in a `bigint` column.
- **Cause:** The command sent the schema only with `--group-by-time` or key times, and the reducer read every value as a `numeric`. The command also went on without the schema if it could not describe the table.
- **Fix:** A column of the schema always uses it, and the server takes the value's type from it. A failed description fails the command. A column that the schema lacks is summed by its bytes as before, and so is a Go call without `UsesSchema`.
- **Test:** `TestAggregateWithASchemaChecksKeysValuesAndThePrefix` and `TestTypedCommandsAgreeOnOtherKeys`.
