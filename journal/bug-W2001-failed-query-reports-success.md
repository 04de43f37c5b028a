# W2001: a query that failed reported success with no rows or some

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Outside `BEGIN`, a query with a row limit (asyncpg's `fetchrow`, JDBC's `setMaxRows`) or in a cursor `WITH HOLD` (Django's `iterator`) ended without its error. Each such failure also leaked a goroutine.
- **Cause:** Such a query runs in a coroutine. On an error, `Execute` ended the implicit transaction, which closed the portal and so stopped the coroutine from inside. Control returned to the connection before the error was stored.
- **Fix:** `Prepare` and `Execute` no longer touch the transaction. The connection fails it in the one place where it sends an error, which it already did for all other errors.
- **Rejected:** Skipping the stop while the portal runs. That keeps two places that end a transaction, one of them inside an execution.
- **Cost:** None.
- **Test:** `TestEachProtocolPathEqualsPostgres` runs the comparison with PostgreSQL, failing queries included, as a simple and a prepared query, with a row limit inside and outside a block, in both kinds of cursor and in `COPY`. `TestErrorOfASuspendableQueryReachesTheCaller` needs no PostgreSQL.
