# W860: SQL returned rows for statements that PostgreSQL rejects

Status: fixed.

- **Found by:** independent model reviewer, with handwritten statements.
- **Symptom:** 30 of 332 statements had a result and should have had an error. Examples are `a IS NOT NULL` grouped by `a IS NULL`, `OVER (w)` of a window with a frame, a `FULL JOIN` without an equality, `public.m.x` for an alias `m`, `$1 IS NULL`, and the pattern `[a-c-e]`.
- **Cause:** The checks of grouping saw a construct after its expansion. The parser builds one tree for `OVER w` and `OVER (w)`. A list of unportable patterns cannot be complete.
- **Fix:** An expanded expression keeps its written form for those checks. A pattern must match a grammar of portable ones. The other cases have their own checks.
- **Test:** the section of `queries.sql` that PostgreSQL rejects, and `TestRegularExpressionsEqualPostgres`.
- **Left:** three of the 30 are errors in a value that no row needs, such as `percentile_cont(2)` of no rows. `docs/sql.md` names that exception.
