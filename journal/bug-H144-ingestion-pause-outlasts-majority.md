# H144: an ingestion may pause a region's writes until the coordinators return

Status: not reproduced. It follows from the journal, and was not run.

- **Found by:** a model review of the journal.
- **Suspicion:** [H32](bug-H32-ingestion-pauses-without-coordinators.md): if the majority is lost between an ingestion's read of the metastore and its commit, the region's writes stay paused. The commit could still apply, so it must not time out.
