# H2911: ranges that ingestions delete took a server to twice its budget

Status: fixed

- **Found by:** a model that tested the fix of [H2461](bug-H2461-range-deletions-exceed-memory.md). Release 0.6.0 has it too.
- **Symptom:** Runs with 4,000 `DeletedRanges` and keys of 2 KB took a server of 256 MiB to 505 and 548 MiB.
- **Cause:** Only writes were refused while range tombstones awaited their purge. An ingestion adds its own without a write.
- **Fix:** The commit of an ingestion with ranges is aborted under the same limit, and the client repeats the upload. That check sums the current files, because several commits fit between two passes of the scheduler. The peak was 190 MiB.
- **Rejected:** Refusing every ingestion of such a region at its beginning would stop imports that delete nothing.
- **Cost:** An aborted upload is sent again. A restore, which deletes one range, is not checked.
- **Test:** `TestIngestionOfRangesIsAbortedUntilEarlierOnesArePurged`.
