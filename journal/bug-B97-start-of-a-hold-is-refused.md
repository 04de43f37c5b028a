# B97: a restore refuses the start of a hold of expiry

Status: open. `TestInstantBeforeTheFirstBaseOfAHoldIsRestored` is expected to fail.

**Found by** an independent model reviewer, comparison of the changed tests with the promises.

**Symptom.** `--at` refuses an instant between the start of a hold and its first snapshot or backup, if the result would have a cell whose TTL had ended by then. Release 0.4.0 promises any instant of the retention, and any that `backups list` covers. For a backup, the interval lasts until `backup --follow` runs again.

**Cause.** Each region's TTL clock stops at a time of its own, which the changes do not record. The fix of [L91](bug-L91-start-of-a-hold-is-approximate.md) refuses what depends on that time.

**Failed attempt.** The estimate from the last checkpoint of cluster time omitted or revived cells, which was L91.

**Rejected, by reading the code.** A snapshot or backup from later in the same hold has those clocks, but a replay cannot apply them. While the cluster holds expiry, the leader limits an advance of the clone's clock to the recorded start of the hold, and the final restore raises an earlier clock to that start. A clock that stopped at any other time is then wrong again. Lifting both needs a new field that owners obey, a reply with each part's clock, and the splits since the base.

**Remains.** That design. Without a later snapshot or backup, a fix needs a new kind of change, which earlier consumers cannot decode.
