# B2014: after a change of a schema, pooled connections failed for good, and new ones for a second

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** After a new column, asyncpg's cached `SELECT *` failed with "cached plan must not change result type" for the rest of its connection. Within a second of the change, a new statement got the same error.
- **Cause:** asyncpg and JDBC prepare again only if that error names PostgreSQL's routine. A new statement is planned with a schema that may be a second old, and its columns counted as fixed from then on.
- **Fix:** The error names the routine. A statement's columns may change until its caller can have seen them: the first execution replaces a description that is still in the output buffer. Where a description precedes the execution (a named statement or portal, `Describe` of a statement), a statement with `*` first reloads its schemas. `DECLARE` and `COPY` always do.
- **Rejected:** Reloading for every statement, which adds a request to the coordinators to each read of one row.
- **Cost:** That request, for each table of a statement with `*` that is described in advance, and of each `DECLARE` or `COPY`. Preparing `SELECT *` under a name took 0.56 ms instead of 0.04 ms on loopback.
- **Limit:** A statement that is described in advance and has no `*` can still get the error within a second after the type of one of its columns has changed. Preparing it again succeeds.
- **Test:** `TestNewStatementsSeeANewSchemaAtOnce`, `TestNewCursorSeesANewTypeAtOnce`, `TestColumnsThatTheCallerHasSeenDoNotChange`.
