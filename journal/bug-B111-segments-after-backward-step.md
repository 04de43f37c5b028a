# B111: an erasure after a backward step leaves the value in a segment

Status: fixed.

- **Found by:** independent model tester, from a developer's lead.
- **Symptom:** Cluster time had stepped back by 10 minutes. After a deletion, the removal of the change retention, a backup and `backups prune --keep 1`, a segment still had the value. `purge-deleted` listed only the new backup.
- **Cause:** The prune compared the segments' change times, which never decrease, with the date of the backup.
- **Fix:** A table without a kept backup that has a cursor needs no segment, whatever its time. Tests: `TestPruneAfterABackwardStepDeletesTheSegmentsOfARemovedRetention`, and `TestPruneKeepsTheSegmentsOfABackupThatFollowsOneWithoutACursor` for the opposite mistake.
- **A renewed retention:** The next backup then has a cursor, and the earlier segments end after its least time. So the leader refuses to set a retention again until cluster time has passed the table's change time, and waits if that takes at most 10 s. Test: `TestPruneAfterABackwardStepDeletesTheSegmentsBeforeARenewedRetention`.
- **Rejected, by reading the code:** The names of those segments look like those of segments that continue the backup. Deleting one by the cursor in its header could disconnect a needed child.
