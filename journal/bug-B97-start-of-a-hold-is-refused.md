# B97: a restore refuses the start of a hold of expiry

Status: fixed.

**Found by** an independent model reviewer, comparison of the changed tests with the promises.

**Symptom.** `--at` refuses an instant between the start of a hold and its first snapshot or backup, if the result would have a cell whose TTL had ended by then. Release 0.4.0 promises any instant of the retention, and any that `backups list` covers. For a backup, the interval lasts until `backup --follow` runs again.

**Cause.** Each region's TTL clock stops at a time of its own, which the changes do not record. The fix of [L91](bug-L91-start-of-a-hold-is-approximate.md) refuses what depends on that time.

**Failed attempt.** The estimate from the last checkpoint of cluster time omitted or revived cells, which was L91.

**Fix.** A TTL clock does not move during a freeze, so any later snapshot or backup of that freeze has it. The replay repeats that snapshot's splits, and advances each region to its clock, or to the instant if that is earlier. The clone is marked as of that freeze, so the final restore leaves those clocks.

**Tests.** `TestInstantBeforeTheFirstBaseOfAFreezeIsRestored`, `TestRestoreRepeatsAHoldOfExpiry`, and the [model's](monotonic-time.md) script with instants during an outage of the coordinators.

**Limit.** If the freeze has no snapshot or backup at all, nothing records the clocks. The refusal then stays, as the manual says and `TestInstantOfAFreezeWithoutABaseIsExactOrRefused` asserts.
