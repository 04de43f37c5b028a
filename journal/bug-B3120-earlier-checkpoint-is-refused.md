# B3120: an import that 0.6.0 had begun could only start over

Status: fixed.

- **Found by:** a model that compared the formats with the rule that stored data opens in every later release.
- **Symptom:** After the upgrade, `import --bulk` refused the checkpoint. Its only advice for this release, `--start-over`, also overwrites the corrections of rows that were already imported.
- **Cause:** The fix of [L2004](bug-L2004-resumed-import-undoes-changes.md) needs facts from before the first write, which version 2 lacks, and so dropped its reader.
- **Fix:** A checkpoint of version 2 with the same table and row digest is migrated. Its committed rows are checked and skipped. The remaining rows begin a new run, which needs `--overwrite-remaining`.
- **Rejected:** Resuming without that flag, at the last recorded timestamp. Servers of 0.6.0 record no time of deletion, so that would be L2004 again. Reading the checkpoints of 0.4.0 and earlier: they have no row digest, so nothing shows that the input still gives the same rows.
- **Cost:** None.
- **Test:** `TestCheckpointOfVersion2KeepsChangesOfItsCommittedRows`, `TestCheckpointOfVersion2IsRefusedAfterARestore`. An import of four million rows that the binary of 0.6.0 had begun was completed too.
