# K4: a prune could delete the last intact copy of a file

Status: fixed.

- **Found by:** a review of the journal.
- **Symptom:** A file had an archived copy and a later one that was damaged at rest. The prune deleted the archived one.
- **Cause:** It verified only the kept files that a deleted backup lacks. That suffices for whole backups: a deleted one that shares the damaged file is damaged too, and otherwise the file is verified. It missed the deletion of another copy of a shared file.
- **Fix:** A prune also verifies each kept file of which it deletes a copy.
- **Test:** `TestPruneKeepsTheOnlyIntactCopyOfASharedFile`.
- **Later:** A backup verifies the files that it reuses ([L220](bug-L220-backup-shares-damaged-file.md)).
