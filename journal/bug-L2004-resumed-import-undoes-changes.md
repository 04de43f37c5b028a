# L2004: a resumed import undid a correction or a deletion

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A run that was killed before its first commit, or repeated without its checkpoint, overwrote later writes. Any resumed run wrote a deleted remaining row again.
- **Cause:** Only a local file knew the import, and it had a time only from the first commit on. A deletion leaves no timestamp that could hide a later write.
- **Fix:** Before the first write, the checkpoint gets each region's clock, and the table records the run. A region knows the time of its last deletion. A run is refused without its checkpoint, or after a deletion in a region with remaining rows.
- **Rejected:** [The design](resumed-imports.md) lists the options.
- **Cost:** One aborted upload for each region and two metastore writes for each bulk import. An unrelated deletion in such a region needs `--overwrite-remaining`. Starting over needs `--start-over`, and a checkpoint of 0.6.0 [needs `--overwrite-remaining`](bug-B3120-earlier-checkpoint-is-refused.md).
- **Test:** `TestResumeUndoesNoDeletionOfRemainingRow`, `TestImportWithoutItsCheckpointIsRefused`, `TestResumedBulkImportKeepsLaterWrites`, `TestCheckpointOfOtherParserVersionIsRefused`.
