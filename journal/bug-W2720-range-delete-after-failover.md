# W2720: a `DeleteRange` within a second after a failover was not atomic in a merged region

Status: fixed before its release.

- **Found by:** a model that tested ad8b4edc, in 5 of 7 runs.
- **Symptom:** Regions had merged since the client's last poll, and a server failed. The client then deleted a range by one write for each former region, so gets saw the merged region half deleted.
- **Cause:** ad8b4edc keeps [a failover's routes](tail-of-the-slice.md#the-clients) beside the table's map. A lookup returned the overlap of the old and the new route, with the new version. `DeleteRange` takes the owner's version as the confirmation of a route's start, so it confirmed each old boundary. I had taken narrower bounds for harmless, and had read only the prefetch of scans.
- **Fix:** A lookup of bounds merges the routes first, once for all callers. Only the routing of a request, which needs no bounds, reads both lists.
- **Rejected:** The new route's own bounds. A redirect may have replaced a part of it, and its neighbors' bounds would still be old.
- **Cost:** The first lookup of bounds after a failover pays for the merge: 20 µs with 532 regions, and 130 with 8,000.
- **Test:** `TestDeferredUpdatesFindWhatImmediateOnesDo` requires the entries of an immediate update, with their bounds.
