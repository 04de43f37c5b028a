# W104: a backup of release 0.4.0 counts as part of a later hold

Status: fixed.

- **Found by:** independent model tester, from a lead of the developer of [W101](bug-W101-backup-of-an-earlier-release-in-a-hold.md).
- **Symptom:** Release 0.4.0 took a backup and a snapshot in a hold of expiry whose clocks were two hours ahead. They were corrected, and a cell expired. After the upgrade, a stop of three hours began another hold, in which both restores had that cell.
- **Cause:** The fixes of [W97](bug-W97-snapshot-of-an-earlier-release-in-a-hold.md) and W101 take a part without a recorded hold for one of the hold that contains its date. It then keeps its TTL clock.
- **Fixed for backups:** A region with rows advances its TTL clock twice a second. A part whose clock precedes the last checkpoint of cluster time before the hold is from an earlier hold, or its region was empty or unavailable. Its restore is refused if a cell depends on which, and a replay takes it for a base before the hold. Tests: `TestBackupOfAnEarlierReleaseThatIsDatedIntoALaterHoldIsRefused`, `TestReplayOnABackupThatIsDatedIntoALaterHoldIsRefused`, `TestBackupOfAnEarlierReleaseWithAnOldTTLClockAndNoDueCellIsRestored`.
- **Fixed for a snapshot itself:** No release writes that checkpoint during a hold. So a part precedes the hold if its record or its snapshot's has a lower revision. Test: `TestSnapshotOfAnEarlierReleaseThatIsDatedIntoALaterHoldRevivesNoCell`.
- **Cost:** One more read of the metastore for a restore during a hold. A backup of 0.4.0 from the hold itself can be refused too, if its servers stopped before the last checkpoint; `--no-ttl` restores it.
- **Fixed for a replay:** With `--no-ttl` or a higher TTL, a base that [precedes cluster version 3](replay-base-version.md) is refused if a cell's TTL had ended by the instant, whatever its date. Test: `TestInstantAfterASnapshotThatIsDatedIntoALaterHoldHasNoExpiredCell`.
- **Fixed for changed records:** A new expiry and a repair raise both revisions, but not the snapshot's id, which is the revision of its creation. If only the id precedes the checkpoint, the cut may be on either side of it, so the restore is refused until `clock confirm`. Test: `TestSnapshotThatIsDatedIntoALaterHoldIsRefusedAfterItsRecordsHaveChanged`.
- **Failed attempt:** Taking every base for one before the hold refused the exact restore of W97's test. The command sees neither revisions nor TTL clocks, so a fix needs a new field in the leader's reply. After the hold, its checkpoint is overwritten too.
