# B93: no restore had every write of a cluster that was lost during a hold of expiry

Status: fixed.

- **Found by:** independent model tester, restores.
- **Symptom:** The location had segments of the hold, but no backup of it. `restore` expired the held cells and advised `--no-ttl`, which was refused. An earlier instant lacked the writes of the hold.
- **Cause:** The fix of [L91](bug-L91-start-of-a-hold-is-approximate.md) refuses a state whose TTL clocks are unknown, and the latest state has no later alternative.
- **Fix:** The latest state with `--no-ttl` keeps every cell of its backup and segments, and prints a warning. Since [W103](bug-W103-latest-state-has-expired-cells.md) that needs `--accept-expired-cells`. `--at` stays exact or refused.
- **Test:** `TestLatestStateWithoutTTLNeedsNoBackupOfItsHold`.
- **Cost:** That table also has the cells that expired between the backup and the hold, as with `--backup ID --no-ttl`.
