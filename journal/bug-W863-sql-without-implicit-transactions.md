# W863: a SET outlived its failed message, and SET LOCAL was ignored

Status: fixed.

- **Found by:** independent model reviewer, by reading, and confirmed against PostgreSQL.
- **Symptom:** `SET LOCAL TIME ZONE 'Asia/Dubai'; SELECT …` without `BEGIN` used the session's zone. After `SET TIME ZONE …; SELECT missing`, later queries used the zone that PostgreSQL would have rolled back. A portal outlived `ROLLBACK TO` and `COMMIT; BEGIN`, and `statement_timeout` ran on between two `Execute` messages.
- **Cause:** A session had a transaction only after `BEGIN`. In PostgreSQL, the statements of one message, or up to `Sync`, form one.
- **Fix:** A session is always in a transaction, whose end closes its portals. The connection starts the timeout for each message.
- **Test:** `TestMessagesEqualPostgres`, `TestTimeoutAppliesToEachFetch`.
