# H33: without coordinators, one lag made a later crash stop the other servers

Status: fixed.

**Found by** an independent model tester, leases.

**Symptom.** Two coordinators were down, and a replica lagged once. When another server died, the healthy ones stopped serving.

**Cause.** The writer began a commit without the suspect's segments. It could use none of them, for writes or its lease, until that commit ended.

**Fix.** Without coordinator contact, a commit drops no segment whose processes are live. If no spare is free of suspects, the sender takes the stored segment whose suspicion is oldest.

Contact counts as lost only after 1.5 s, so a commit that began sooner still dropped them. Now a commit that keeps the suspect's segments comes first, and the one that drops them follows only its success. That costs one more commit for each suspicion.

**Tests.** `TestLagWithoutCoordinatorsCostsNoSegment`, `TestLagAtTheStartOfACoordinatorOutageCostsNoSegment`.

**Limit.** An outage that begins between those two commits has the effect of one that begins just after them: the log has only its spares without the suspect.
