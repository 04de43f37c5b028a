# B862: EXPLAIN of pg_terminate_backend ended the connection

Status: fixed.

- **Found by:** independent model reviewer, by reading.
- **Symptom:** `pg_terminate_backend(7)` and `pg_cancel_backend(7)` also acted under `EXPLAIN`, with `WHERE false`, and in a branch of `CASE` that was not taken.
- **Cause:** A call with constant arguments is evaluated before any row.
- **Fix:** A function with `HasSideEffect` is never constant, and is refused outside the outermost select list.
- **Test:** `TestQueriesAreListedCanceledAndLogged`.
