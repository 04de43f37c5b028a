# B111: an erasure after a backward step leaves the value in a segment

Status: open. `TestPruneAfterABackwardStepDeletesTheSegmentsBeforeARenewedRetention` is expected to fail.

- **Found by:** independent model tester, from a developer's lead.
- **Symptom:** Cluster time had stepped back by 10 minutes. After a deletion, the removal of the change retention, a backup and `backups prune --keep 1`, a segment still had the value. `purge-deleted` listed only the new backup.
- **Cause:** The prune compared the segments' change times, which never decrease, with the date of the backup.
- **Fixed part:** A table without a kept backup that has a cursor needs no segment, whatever its time. Tests: `TestPruneAfterABackwardStepDeletesTheSegmentsOfARemovedRetention`, and `TestPruneKeepsTheSegmentsOfABackupThatFollowsOneWithoutACursor` for the opposite mistake.
- **Remains:** A backup that is taken after the retention was set again has a cursor. The earlier segments end after its least time, so they stay until a backup and a prune after cluster time has caught up.
- **Rejected, by reading the code:** Their names look like those of segments that continue the backup. Deleting one by the cursor in its header could disconnect a needed child.
