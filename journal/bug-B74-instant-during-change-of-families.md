# B74: a restore accepted an instant during a change of families

Status: fixed.

**Found by** a model developer, with a Go test, while fixing [L82](bug-L82-replayed-ttl-raise-at-one-time.md).

**Symptom.** `restore --at` from a backup succeeded for an instant at which only some regions had the new families.

**Cause.** The first region's report was taken for the change of the whole table.

**Fix.** A replay collects all reports of the change, and `restore --at` refuses an incomplete one.

**Test.** `TestRestoreAroundATTLRaiseThatOneServerDelays`.

**Cost.** That of L82.
