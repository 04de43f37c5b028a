# H33: without coordinators, one lag made a later crash stop the other servers

Status: open. The reported case is fixed. `TestLagAtTheStartOfACoordinatorOutageCostsNoSegment` shows the limit below, and is expected to fail. No fix of it was tried.

**Found by** an independent model tester, leases.

**Symptom.** Two coordinators were down, and a replica lagged once. When another server died, the healthy ones stopped serving.

**Cause.** The writer began a commit without the suspect's segments. It could use none of them, for writes or its lease, until that commit ended.

**Fix.** Without coordinator contact, a commit drops no segment whose processes are live. If no spare is free of suspects, the sender takes the stored segment whose suspicion is oldest.

**Test.** `TestLagWithoutCoordinatorsCostsNoSegment`.

**Limit.** Contact counts as lost after 1.5 s. A commit that begins sooner can still drop segments, and may yet succeed, so they stay unusable.
