# L91: a replay knew the start of a hold only to within a minute

Status: fixed.

**Found by** the model that fixed L85.

**Symptom.** A restore to an instant during a hold of expiry omitted the cells that were due up to a minute after the cluster stopped, although the table had them. If the servers had outlasted the coordinators, it revived the cells that had expired meanwhile.

**Cause.** The recorded start is the last checkpoint of cluster time plus its interval. Each region's TTL clock stops at a time of its own, before or after that.

**Fix.** The leader takes a base, and `backup --follow` a backup, when a hold begins. Their parts have each region's TTL clock, which a replay to an instant of that hold leaves as it is. So does every restore during the hold in which its part was cut (`Manifest.hold_time`). From an earlier base, a restore is refused if its target would retain a cell whose TTL had ended at the instant. [B93](bug-B93-latest-state-in-a-hold-is-refused.md) has the exception.

**Tests.** `TestInstantDuringAHoldHasTheCellsThatWereAboutToExpire`, `TestInstantOfAFreezeWithoutABaseIsExactOrRefused`, `TestRestoresDuringAHoldHaveTheCellsThatWereAboutToExpire`.

**Cost.** One more snapshot and backup for each hold, the refusal ([B97](bug-B97-start-of-a-hold-is-refused.md)), and a scan of the restored keys that decides it. `TestRestoreRepeatsAHoldOfExpiry` now needs a backup during its hold, and expects the refusal before it.

**Rejected.** A change with the TTL clock would need a kind that earlier consumers cannot decode.
