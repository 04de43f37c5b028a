# What a resumed import knows

**Problem.** A resumed `import --bulk` must give the result of an uninterrupted one followed by the later changes. In 0.6.0 it knew only a local file, with the timestamps of committed uploads. L22, L56, L63, L2004 and L2005 each found a case that this file could not decide.

**Decision.** Three facts exist before the first write.

| Fact | Where | Decides |
| --- | --- | --- |
| The digest of the rows, and a run id | The table's record, which undrop and restore keep | Whether a run without that checkpoint is a new import |
| Each region's clock, highest stored timestamp and repair mark | The checkpoint | The timestamp of the remaining cells, and which stored versions may be older than the import |
| The clock at a region's last deletion | Its memtable and manifest | Whether a remaining row may have been deleted |

The clock comes from an upload that is begun and aborted, because that already makes its timestamp durable across a failover. The checkpoint is written before the table's record. A run that is killed between them has written nothing, and resumes.

This replaced the search of the checkpoint directory for the same rows, the comparison of an undropped table with old checkpoints, the digest of line numbers, and the reading of checkpoints of 0.4.0. The read-back of committed rows stays: it tells a restore from a deletion of a few imported rows.

| Option | Why not |
| --- | --- |
| A table attribute | It needs the `admin` right, enters the history of attributes, and causes a new base for restores to an instant. |
| All progress in the metastore | Two writes of the table's record, which every server holds, for each file. |
| One timestamp for all regions | With the highest, a clock that is ahead hides corrections elsewhere. With the lowest, earlier writes hide the import. |
| The change feed, to find deletions | A table need not retain changes. |
| A digest of the stored rows before the first write | Every import would read all of its keys. It also misses the deletion of a customer whose rows are not imported yet. |
| The deleted keys in the manifest | They are unbounded, and would outlive an erasure. |
| Resuming without a checkpoint, by writing all rows at the recorded time | A family with several versions would get the committed cells twice. |

**Limits.** The time of deletion is per region, so a table with steady deletions usually needs `--overwrite-remaining`; later writes still stay then. A server of 0.6.0 reports no such time, which counts as a deletion, and does not advance it, which a rollback between two runs hides. A coordinator of 0.6.0 refuses the record; the import warns and continues.

**Finished imports are not recorded.** Keeping their digests would refuse a second import of equal rows, which overwrites corrections. That was not built: a file with one changed line does the same under another digest, and a daily file that returns to an earlier state would be refused. Importing again is a new write.

**Cost.** `--bulk` of 20,000 rows, three alternating runs with the cluster on three cores of a busy machine: into one region 0.13 to 0.18 s with 0.6.0, and 0.15 to 0.20 s now. Into 1,000 regions it took 2.8 to 3.8 s, and now takes 4.0 to 4.2 s.
