# W3132: a fallback plan parsed time literals in the current zone

Status: fixed.

- **Found by:** a model that tested the connectors. No release has it.
- **Symptom:** After `SET TIME ZONE`, a prepared statement's `'2026-01-01 00:00'` was another instant if the execution needed a fallback plan. `'today'` could move likewise.
- **Cause:** `planFallback` bound the syntax tree with the session's current zone and time.
- **Fix:** A plan records both, and its fallback plans bind with them.
- **Rejected:** The same for the plan after a change of a schema, where PostgreSQL also parses the literals again.
- **Cost:** 16 bytes for each plan.
- **Test:** `TestFallbackPlanKeepsValuesOfTimeLiterals`.
