# B2241: a prune could not free a full location

Status: fixed.

- **Found by:** a model that tested backups and replication during the fixes of 0.6.0.
- **Symptom:** It retried its deletion list for a minute, and deleted nothing.
- **Cause:** It wrote the list before any deletion.
- **Fix:** If the first attempt to write the list fails, it checks the kept backups again, and deletes the expired manifests and unneeded segments, which need no list.
- **Rejected:** A reserve object, whose space the follower would take after its first use. Always deleting those first, which would skip the check that follows the list.
- **Cost:** A prune that then fails has already deleted its expired manifests. One with nothing expired still needs space for its list.
- **Test:** `TestPruneFreesFullLocation`.
