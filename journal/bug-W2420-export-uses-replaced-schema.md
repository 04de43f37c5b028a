# W2420: `export` used a replaced schema after a server returned from a partition

Status: fixed.

- **Found by:** a model that tried to break the fix of B2007
- **Symptom:** A server was cut off and fenced while `table schema` ran. For 0.8 s after the partition had healed, exports wrote values by the old schema.
- **Cause:** The fix of B2007 trusted the server's catalog whenever it held a lease. A lease shows less in two cases. A new incarnation gets one before its catalog has caught up. And the expiry of an incarnation without regions seals no log, so its replicas renew its lease. Release 0.6.0 had both gaps for SQL and reads by key time, while a server had no contact with the coordinators.
- **Fix:** The catalog must name the current incarnation, as for authorization, and the server must serve a region. `getLeasedCatalog` alone decides that. Any other server sends the caller to another when the coordinators are late.
- **The same mistake elsewhere:** Authorization refused a right for good on such a server, although its grant had completed. It now redirects without routes, and the client looks the table up. Reads, writes, pins and uploads need a region. The probe, the queue, the report and `/healthz` take the lease only as a hint, and the log only to select a segment.
- **Rejected:** The first fix covered only the first case, which was found by reading. The script still failed, and a log of the lease showed the second. Sealing the log of an incarnation without regions would make drops and grants wait for its machines.
- **Test:** `TestNewIncarnationDescribesNoTableFromItsFormerCatalog`, `TestExpiredIncarnationWithoutRegionsDescribesNoTable`, `TestExpiredIncarnationWithoutRegionsRefusesNoGrantedRight`.
