# W1190: a cursor returned a setting of another moment

Status: fixed before its release.

- **Found by:** a comparison of 60 statements on cursors and savepoints with PostgreSQL.
- **Symptom:** After a `SET` between two `FETCH` commands, `current_setting` and `pg_settings` in the cursor's query had the earlier value where PostgreSQL has the later one. In a cursor `WITH HOLD` it could be the reverse.
- **Cause:** A constant expression is computed once for each execution, and a held cursor is not computed at its commit. The rule of [W980](bug-W980-held-cursor-uses-later-transaction.md) covered only the time zone.
- **Fix:** That rule covers every setting if the statement reads any: the cursor refuses to continue, and a commit closes it.
- **Test:** `TestCursorThatReadsSettingsIsRefusedAfterTheyChange`.
