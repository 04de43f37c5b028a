# L91: a replay knows the start of a hold only to within a minute

Status: open.

**Found by** the model that fixed L85.

**Symptom.** A restore to an instant during a hold of expiry omits the cells that were due up to a minute after the cluster stopped, although the table had them.

**Cause.** The recorded start is the last checkpoint of cluster time plus its interval. Each region's TTL clock stopped somewhere in that interval, so an earlier start would revive cells.

**Attempt.** Recording the holds (L85) cut the error from the length of the outage to a minute. A complete fix needs each region to record its TTL clock at the start of a hold in its change log, and has not been tried.

**Tests.** `TestInstantDuringAHoldHasTheCellsThatWereAboutToExpire` is expected to fail.
