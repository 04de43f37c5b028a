# H2701: SQL and `export` timed out if no seed had a region

Status: fixed.

- **Found by:** a model that tried to break the fix of [W2420](bug-W2420-export-uses-replaced-schema.md). No release has this bug.
- **Symptom:** With coordinators that were 60 ms away or had no majority, a new client failed through each server without a region.
- **Cause:** Such a server refuses a table's description after 50 ms, so that the caller asks another. A new client knew only its seeds.
- **Fix:** The client first loads the list of servers, which needs no coordinator, and says so in its request. For any other caller, such as a client of 0.6.0, the server waits for the coordinators.
- **Rejected:** Always waiting: one silent coordinator would again stall a query for 1 s (B2007).
- **Cost:** One more round trip before a new client's first description. Without a majority, a new client of 0.6.0 needs a seed with a region.
- **Test:** `TestSeedWithoutARegionDescribesATable`.
