# B2016: tested drivers' standard calls and defaults are refused. Each refusal is clear, so these come last

Status: open. No fix has been tried.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** You use a tested driver's standard call for a time, an interval or `COPY`, and it is refused.
- **Cause,** in that model's words, with the line numbers of 0.6.0: confirmed by the errors. JDBC's `setTime` sends `22:00:00+01` (sql/value/datetime.go:148). JDBC's `PGInterval` looks up its type with `pg_is_other_temp_schema`, and asyncpg's `copy_from_query` with arguments calls `quote_literal`; both functions are missing. psycopg2's `copy_to` sends the option `NULL` (postgres/command.go:127).
- **Test:** The script `reports/driver-calls-for-listed-features-are-refused`, which is expected to fail.
