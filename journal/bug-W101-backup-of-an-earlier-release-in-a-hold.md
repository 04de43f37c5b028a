# W101: a backup that release 0.4.0 took during a hold lost cells in a restore

Status: fixed.

- **Found by:** a model developer, on real processes, from a lead of [W97](bug-W97-snapshot-of-an-earlier-release-in-a-hold.md).
- **Symptom:** A cluster was upgraded from 0.4.0 during a hold of expiry. Until the hold ended, `restore` gave 8 of the 13 rows of a backup from that hold. A replay of a continuous backup lacked those rows with `--no-ttl` too.
- **Cause:** That release records the hold neither in a backup's parts nor in its segments. So the TTL clock advanced to the estimated start of the hold.
- **Fix:** `restore` takes the holds from the cluster, if the backup is its own. A part counts as cut during the hold that contains the backup's date, unless that date is in the future or [its cursor's](bug-B100-backups-after-corrected-clocks.md). Segments of 0.4.0 get the cluster's list of holds.
- **Tests:** `TestBackupOfAnEarlierReleaseDuringAHoldHasTheCellsThatWereAboutToExpire`, `TestSegmentsOfAnEarlierReleaseWithoutABackupOfTheirHoldAreRefused`, `TestBackupThatIsDatedIntoALaterHoldRevivesNoCell`.
- **Cost:** One more call to the leader for a table with a TTL. `backup --follow` of 0.4.0 takes no backup when a hold begins, so [B97](bug-B97-start-of-a-hold-is-refused.md) applies until its next one.
- **Limit:** A restore into another cluster knows no such hold: [W98](bug-W98-hold-of-an-earlier-release.md).
