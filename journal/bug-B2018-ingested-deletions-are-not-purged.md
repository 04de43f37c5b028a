# B2018: ingested deletions, and those of very small rows, are not purged in time

Status: open. No fix has been tried.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** `Ingest` deletes or replaces 95% of a region's bytes, and they stay in the files.
- **Cause,** in that model's words, with the line numbers of 0.6.0: an ingestion measures nothing of what it deletes (internal/storage/region/ingest.go:264 sets no `minHiddenBytes`, unlike flush.go:108). The estimate in internal/storage/region/row_sink.go:184 and :190 is the count of tombstones times the mean row size. A mutation with `DeleteRow` and then `Set` leaves no tombstone, so a whole file of them counts as one deleted row. Deletions of the few large rows count as mean rows (`CASE=large-rows`). The purge is then due only by age, at 200 bytes a second: by arithmetic 29 hours for these 20 MB, and six days from 100 MB on. The same mutations by `MutateBatch` are purged within seconds. Confirmed for both cases, and the first also by finding the deleted values in the servers' files after 75 s. The cause is by reading. B118 is another cause (interrupted flushes), and B360 is fixed only for the age rule.
- **Test:** The script `columnar/ingested-deletions-are-not-purged`, which is expected to fail.
