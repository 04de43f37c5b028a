# W2420: `export` used a replaced schema after a server returned from a partition

Status: fixed.

- **Found by:** a model that tried to break the fix of B2007
- **Symptom:** A server was cut off and fenced while `table schema` ran. For 0.8 s after the partition had healed, exports wrote values by the old schema.
- **Cause:** The fix of B2007 trusted the server's catalog whenever it held a lease. A new incarnation gets one before its catalog has caught up. No release has this bug.
- **Fix:** `getLeasedCatalog` also requires that the catalog names the current incarnation. Authorization had that rule, and now shares it.
- **Test:** `TestNewIncarnationDescribesNoTableFromItsFormerCatalog`.
