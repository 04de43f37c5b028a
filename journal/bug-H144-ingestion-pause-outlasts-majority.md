# H144: an ingestion pauses a region's writes until the coordinators return

Status: limit. `TestOutageDuringTheCommitOfAnIngestionPausesOnlyWrites` asserts the wait: reads go on, and the ingestion and the writes complete once the metastore answers.

- **Found by:** a model review of the journal.
- **Cause:** [H32](bug-H32-ingestion-pauses-without-coordinators.md): if the majority is lost between an ingestion's read of the metastore and its commit, the region's writes stay paused. The commit could still apply, so it must not time out.
