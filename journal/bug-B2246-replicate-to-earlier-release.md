# B2246: `replicate` to a cluster of 0.5.0 repeated its first copy without end

Status: fixed.

- **Found by:** a model that tested backups and replication during the fixes of 0.6.0.
- **Symptom:** `--once` sent the files again every 68 s.
- **Cause:** That release reports an unknown file format as an outage.
- **Fix:** The first copy compares the two cluster versions before any transfer.
- **Rejected:** Matching the text of the old error.
- **Cost:** A first copy from version 4 to version 3 is also refused if all files still have the old format.
- **Test:** `TestFirstCopyToEarlierClusterVersionIsRefusedBeforeItsTransfer`.
