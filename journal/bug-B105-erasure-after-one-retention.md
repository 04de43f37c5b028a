# B105: an erasure that waited out the change retention left the value on the disks

Status: fixed.

- **Found by:** independent model tester, operator tools.
- **Symptom:** After a deletion, `purge-deleted`, a wait of one retention and another purge, three servers had the value in a change file. The command listed only the changes of "the last" retention.
- **Cause:** Changes stay for 1.5 to about 2 retentions, and longer after a hold of expiry or a shortened retention. The command printed the setting, and nothing showed when a change had left.
- **Fix:** The leader returns the time of the table's first stored change, and the command prints it. The procedure repeats the purge until that time follows the deletion.
- **Test:** `TestPurgeReportsTheFirstStoredChange`.
- **Cost:** `AdminResponse` has one more field. Under a leader of 0.4.0 the command prints "an unknown time".
- **Rejected:** A purge that discards the changes beyond the retention would end the restores to its earliest instants, whose base is older.
