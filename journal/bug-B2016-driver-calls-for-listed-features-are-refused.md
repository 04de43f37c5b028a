# B2016: tested drivers' standard calls and defaults were refused

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** JDBC's `setTime` and `PGInterval`, asyncpg's `copy_from_query` with arguments and psycopg2's `copy_to` failed with 0A000. So did the connection of psql with a Windows code page, of a JVM in a zone such as `Poland` or `CET`, and of an `application_name` outside ASCII.
- **Cause:** The drivers were tested with other calls, and on one host. These send a time with an offset, `pg_is_other_temp_schema`, `quote_literal`, and `COPY` with `NULL` and a list of columns.
- **Fix:** Each of those is accepted. A zone needs no slash. Of the names that are also abbreviations, PostgreSQL reads `CET` as a zone in `SET` and as a fixed offset in an expression, so only `SET` accepts them. `value.Encoding` converts statements, parameters, results, column names and messages for eleven encodings of one byte.
- **Rejected:** Answering a request for WIN1252 with `client_encoding=UTF8`, which libpq accepts: psql would then show other characters than the stored ones. LATIN9 and WIN1255 stay refused, because the library's tables differ from PostgreSQL's.
- **Cost:** One test for nil in each field of a result.
- **Test:** `TestClientEncodingsEqualPostgres` compares each byte of each encoding. Also `TestCopyWithNullTextEqualsPostgres`, `TestZonesWithoutASlashEqualPostgres`, `TestStartupAcceptsTheDefaultsOfAHost`, and the drivers' calls in `.ci/sql-clients`.
