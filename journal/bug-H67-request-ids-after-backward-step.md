# H67: range restores and writes with a caller's id failed after a backward step

Status: limit. The reported case is fixed. A caller's id is refused until cluster time has caught up, if the region has forgotten ids of that time. A [time that never decreases](monotonic-time.md) would not change that.

**Found by** an independent model tester, clocks.

**Symptom.** After the clocks had been ten minutes ahead, a write with a current request id got `outcome unknown`, and a range restore did not complete.

**Cause.** A region refuses ids below its floor, which the wrong time had raised.

**Fix.** A range restore needs no request id from cluster version 3 on. An owner remembers the issue times that its floor has passed without forgetting an id, which is what a step forwards leaves. It accepts a caller's id from those times once they are current again. From cluster version 3 on, the manifest has those times and the files keep their ids, so a later owner does the same. A standby or a merge keeps the times that both sides have not used.

**Tests.** `TestCurrentRequestIDAppliesOnceAfterAStepForwardsAndBack`, `TestCurrentRequestIDIsAcceptedByANewOwnerAfterABackwardStep`, `TestMergedRegionKeepsOnlyTheTimesThatBothHaveNotUsed`. `TestRequestIDOfAForgottenTimeIsRefusedAfterABackwardStep` asserts the refusal.

**Cost.** About 20 bytes in a manifest for each minute-long pause of its writes in the last ten minutes.

**Rejected.** Lowering the floor, by itself or in `clock repair`: a region cannot tell a new id from a forgotten one of the same issue time, so a late retry would apply twice. So the remaining refusal can end only if no id of the last 11 minutes is forgotten. That takes nine times the memory, which the window already gives up under pressure.

**No complete fix exists.** A region must refuse every id that it has applied, and this bug asks it to accept every other id of the same issue time. So it must know the exact set of applied ids for every time to which the clock can return. Ids are arbitrary and a step has no bound, so that set grows without limit. With bounded memory, two different sets have the same stored state, and an id that is in only one of them is either applied twice or refused. A Bloom filter of forgotten ids would make refusals rarer, but is unsafe: the delayed first attempt of a Bigtable call has an id that no region has seen, and once the mark of its resend is forgotten, only the floor refuses it.
