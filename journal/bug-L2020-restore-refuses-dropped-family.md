# L2020: stored changes could not be restored after a family was dropped

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A family was dropped, and a later one got a column of the schema. Every restore that replayed the drop failed with "needs the family".
- **Cause:** The temporary table has the typed schema of the instant from the start, and `checkSchemaFamilies` took the replayed drop for an operator's.
- **Fix:** That check exempts temporary tables, as it does copies: their source has decided the change.
- **Test:** `TestReplayDropsAFamilyBeforeTheSchemaHasItsFamilies`.
