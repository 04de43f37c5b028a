# V2008: the log of slow queries kept an erased name

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** After `purge-deleted`, a gateway's log still had a customer's name, because a slow query had compared a column with it.
- **Cause:** The log had the statement's text, and its error, which may quote a key or a stored value.
- **Fix:** The log has the statement with `?` for each string and number and without comments, and only the SQLSTATE of its error. An internal error logs its stack, and not its message. No other process logs a statement, and parameters were never logged.
- **Rejected:** Listing the log among the copies that an erasure leaves.
- **Cost:** An operator cannot repeat a slow query from the log alone. `pg_stat_activity` shows its whole text while it runs. Logs that 0.6.0 wrote are unchanged.
- **Test:** `TestSlowQueryIsLoggedWithoutItsValues`.
