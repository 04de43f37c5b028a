# B2801: a server kept a table or server that a lagging coordinator had never seen

Status: fixed.

- **Found by:** a model that read 0.6.0, for a compacted history. The test showed that none is needed. It was not reproduced on processes.
- **Symptom:** A table is created and purged, or a server joins and is removed, while one coordinator lags. A server learns of the record from another coordinator, and then polls this one. It keeps the record, a table until the next change of any table.
- **Cause:** The mirror reports the difference between two states, which is empty for such a record, in one batch of a watch as well as in a new listing. The deltas for servers are built from those differences.
- **Fix:** After such a batch, or any new listing, the next delta has all tables and all servers.
- **Cost:** One larger delta for each server that polls that coordinator.
- **Test:** `TestLaggingCoordinatorReportsTheRemovalOfARecordThatItNeverHad`.
