# B2562: the status advised dropping a snapshot that restores completely

Status: fixed, in the wording.

- **Found by:** a model that tested the fix of B2245.
- **Symptom:** Three copies were damaged in different blocks. No release has that advice.
- **Cause:** The warning of B2245 follows the holders' reports, which are about whole files.
- **Fix:** It says that all rows may be readable, and to restore before the drop.
- **Rejected:** Reading the snapshot for each status.
- **Cost:** Repair still does not assemble an intact file from such copies. Restore the snapshot, compact the table, and take a new snapshot.
- **Test:** `TestSnapshotWithoutIntactCopyIsNamedAndRestoresNoNewTable` has the wording.
