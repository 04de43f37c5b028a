# B2542: a query failed after JDBC had asked for its parameters

Status: fixed before its release

- **Found by:** a model that tested the fix of [W2483](bug-W2483-rows-have-other-types-than-described.md).
- **Symptom:** After `getParameterMetaData()`, `SELECT kwh * ?` with `setDouble` got "cached plan must not change result type", although no schema had changed.
- **Cause:** The remembered description was identified by its text alone. Other declared parameter types give other columns.
- **Fix:** The declared types are part of the identity, and the inferred ones must stay the same too.
- **Rejected:** Comparing the schemas instead: a change of an unused column would fail the query.
- **Cost:** None.
- **Test:** `TestOtherParameterTypesMakeAnotherQuery`.
