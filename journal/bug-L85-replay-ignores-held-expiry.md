# L85: a replay ignored that its source had held expiry

Status: fixed.

**Found by** an independent model tester, backups.

**Symptom.** After an outage, an operator raised a TTL and then confirmed the clock. A restore to a later instant lost the cells that this had kept. So did one with `--no-ttl` to an instant during the hold.

**Cause.** The replay took change times and the instant for the source's TTL clock.

**Fix.** A change of families carries its region's TTL clock. `clock confirm` stores the hold that it ends, and segments copy the holds. L91 has the rule for an instant during a hold.

**Tests.** `TestRestoreRepeatsAHoldOfExpiry`.

**Cost.** The change file is written while the region's writes pause. `Schema`, `ClusterTime` and a segment's header each have one more field, which earlier releases ignore. Changes and holds of those releases are replayed as before.
