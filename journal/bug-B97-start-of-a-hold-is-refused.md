# B97: a restore refuses the start of a hold of expiry

Status: open. `TestInstantBeforeTheFirstBaseOfAHoldIsRestored` is expected to fail.

**Found by** an independent model reviewer, comparison of the changed tests with the promises.

**Symptom.** `--at` refuses an instant between the start of a hold and its first snapshot or backup, if the result would have a cell whose TTL had ended by then. Release 0.4.0 promises any instant of the retention, and any that `backups list` covers. For a backup, the interval lasts until `backup --follow` runs again.

**Cause.** Each region's TTL clock stops at a time of its own, which the changes do not record. The fix of [L91](bug-L91-start-of-a-hold-is-approximate.md) refuses what depends on that time.

**Failed attempt.** The estimate from the last checkpoint of cluster time omitted or revived cells, which was L91.

**Remains.** A snapshot or backup from later in the same hold has those clocks; reading them from there was not tried. Without one, a fix needs a new kind of change, which earlier consumers cannot decode.
