# B47: an ingested deletion removes a write of its upload

Status: cannot happen. The result is linearizable, and [the manual](../docs/data-model.md#mutations) states the order.

- **Found by:** a model's comparison of the documents. The changelog of 0.4.0 says that an ingestion replaces no write that is acknowledged during its upload, and the client's manual of that release excepts deletions.
- **Cause:** A file applies as one write at its commit, and a deletion removes all that precedes it, whatever its timestamp. The result is linearizable, because the two calls overlap.
- **Proof:** A row has the cell `a`. An upload begins, a write adds `b`, and a read returns both. Only then does the client send the row's deletion, and commit. The read saw `b`, so it follows the write; it saw `a`, so it precedes the deletion. In every linearization the deletion therefore follows the write, and removes `b`. The server could not have delayed the write or the read without stopping the whole region for every upload, because it did not know the row yet.
- **Alternative:** Refuse the commit after such a write. A repetition would delete the write too, so the run would have to fail. That breaks programs that follow the manual, such as `verify`, which ingests deletions of contended rows. It was not built.
- **Test:** None. The former one required an order that the proof excludes.
