# B100: the backup of a hold prevented all backups after a correction of the clocks

Status: fixed.

- **Found by:** independent model tester, operator tools, from an earlier lead.
- **Symptom:** The coordinators started with clocks two hours ahead, and were corrected. Until that time, `backup` was refused, and so an erasure could not replace the earlier backups.
- **Cause:** Since the fix of [L91](bug-L91-start-of-a-hold-is-approximate.md), `backup --follow` takes a backup when expiry becomes held, by the unconfirmed time. Backups are ordered by their dates.
- **Fix:** A backup that would count as older is dated by its cursor, whose change time never decreases.
- **Test:** `TestBackupsContinueAfterTheClocksOfAHoldAreCorrected`.
- **Cost:** Until cluster time has caught up, those backups show a future time, as their covered times already did.
- **Limit:** A table without a change retention has no cursor, so its backup is still refused after a future-dated one, as in release 0.4.0. The hold itself causes no backup of such a table.
