# H2004: prepared statements, or one short statement, exceeded a gateway's memory

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A gateway with 512 MiB reached 1,500 MiB with prepared statements on a table of 1,440 columns, 1,280 MiB with an array cast to text, and 2,228 MiB with 60 patterns. Nothing was refused.
- **Cause:** Memory was estimated from an input that does not bound it: a plan from its text, a pattern from its bytes, an array's text not at all. By reading, the same held for the parsing and casts of arrays, parameters, arrays as arguments, the computed columns of a union, the results of window functions, and the encoding of a result row.
- **Fix:** What grows is charged while it is built. The planner charges each expression, and a prepared statement or portal keeps that charge. A function or a conversion reserves through `Context.Memory`. A pattern's instructions are counted from its syntax tree before it is compiled. The three cases now get 53200, at 174, 223 and 52 MiB.
- **Rejected:** A limit on a pattern's instructions, or on prepared statements: no constant fits all budgets. Counting a plan toward the statement's memory for rows: a small `--memory-mib` then refused 20,000 conditions that had worked.
- **Cost:** A connection of that gateway can keep 200 statements on a table of 1,440 columns. The text of one array has at most 64 MiB.
- **Test:** `TestComputedValuesAreCharged`, `TestEstimatesCoverPlansAndPatterns`, `TestPreparedStatementsAreChargedByTheirPlans`, `TestConversionsOfResultsAndParametersAreCharged`.
