# B2015: pandas could not stream, a cancel request failed with TLS, and a renewal ended queries

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** `pandas.read_sql` with `stream_results` failed with "current transaction is aborted". psycopg's `cancel_safe` raised an error although the query ended. A cursor failed with "client is closed" 5 s after the gateway had loaded a new certificate.
- **Cause:** psycopg reads `pg_cursors`, which was missing. The gateway closed a cancel request's socket without TLS's `close_notify`. A scan keeps its native client, and a renewal closed that after 5 s.
- **Fix:** `pg_cursors` lists the connection's portals. A cancel request ends with the alert. A scan holds its client, and a retired client is closed when its last scan has ended.
- **Rejected:** Resuming a scan on the new client: partial groups have no key to resume from in the gateway.
- **Cost:** An open cursor keeps connections to the servers under the earlier certificate.
- **Test:** `TestCursorsAreListed`, `TestCancelRequestEndsWithCloseNotify`, `TestOpenScanHoldsItsClient`, `TestHeldClientOutlastsNewCertificates`.
