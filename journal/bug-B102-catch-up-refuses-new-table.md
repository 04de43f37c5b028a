# B102: `CatchUp` refused a source that was created after SINCE

Status: fixed.

- **Found by:** the reproduction of B25, repeated after the fix of W87.
- **Symptom:** The job failed with "was enabled at" for a new source and an empty target, although the logs had every row.
- **Cause:** W87's check reads the timestamp of the table's state in `hbase:meta`, which creating a table also sets.
- **Fix:** The job accepts an enabled source if the target is empty and every region has the `seqnumDuringOpen` of a new, empty region, written at or after SINCE. A region that reopens, or opens with a snapshot's files, has a higher one.
- **Test:** `peers/hbase/check-migration`, which also expects a refusal of a truncation with a non-empty target, and of a restored and a cloned snapshot with an empty one.
- **Cost:** A new source still needs the flag that the error names once a region has moved or split, or the target has rows, as after a failed run.
- **Limit:** The check assumes that the files of a cloned snapshot have sequence numbers. On HBase 2.6.4, a clone of one file that was bulk loaded with `hbase.mapreduce.bulkload.assign.sequenceNumbers=false` opened with 5, and was refused.
