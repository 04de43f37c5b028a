# W97: a snapshot that release 0.4.0 cut during a hold lost cells in a restore

Status: fixed.

- **Found by:** a model developer, on real processes, from a lead.
- **Symptom:** A cluster was upgraded from 0.4.0 during a hold of expiry. Until the hold ended, `snapshot restore --at` gave 10 of the 15 rows of an instant. The others had been due within a minute after the cluster's stop. A restore of the snapshot itself lacked such rows too.
- **Cause:** The fix of [L91](bug-L91-start-of-a-hold-is-approximate.md) keeps a part's TTL clock if the part records the current hold. Release 0.4.0 records none, so the clock advanced to the estimated start of the hold.
- **Fix:** A part without a recorded hold counts as cut during the current one if its snapshot's time is in that hold.
- **Test:** `TestSnapshotOfAnEarlierReleaseDuringAHoldHasTheCellsThatWereAboutToExpire`. On real processes, each instant after the snapshot then had all its rows, at each stage of the upgrade.
- **Elsewhere:** Backups had the same mistake, as [W101](bug-W101-backup-of-an-earlier-release-in-a-hold.md).
