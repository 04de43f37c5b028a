# B117: other loads may exceed the memory limits

Status: not reproduced. It follows from the journal, and was not run.

- **Found by:** a model review of the journal.
- **Suspicion:** Four limits of fixes, whose peaks were not measured.
  - [H8](bug-H8-column-tombstones.md): a row's column tombstones accumulate while an older file is unreadable. During a pause of compaction they did too, which was [H2007](bug-H2007-tombstones-during-pause.md).
  - [H78](bug-H78-stalled-writes-block-large-reads.md): while writes take over 3 s, requests can hold twice their share.
  - [H9](bug-H9-snapshot-manifest-memory.md): a server's records of the files of snapshots are uncharged.
  - [B24](bug-B24-bulk-import-memory.md): `import --bulk` holds its widest row whole.
