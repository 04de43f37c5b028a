# H102: a plain `declare-gone` ended every change feed

Status: limit. Fixed for consumers, and for instants up to each region's last record.

- **Found by:** an independent model tester, operator tools.
- **Symptom:** All four servers crashed, three returned, and the operator ran the proposed declaration. No row was lost, but `replicate` and `backup --follow` ended, and no earlier instant could be restored.
- **Cause:** Recovery recorded a possible loss for any silent member of an open segment, also without an accepted loss.
- **Fix:** A silent member ends all cursors only if its loss was accepted.
- **Tests:** `TestPlainDeclarationRecordsNoLoss`, and a mutant. `TestPlainDeclarationRefusesOnlyTheInstantsBeforeTheRecovery` asserts the refusal, and that a later end gets every change.
- **What remains:** A restore, or a feed's start or end, between a region's last record and its reopening is refused.
- **Failed attempt:** Accepting those times caused [W94](bug-W94-feeds-after-old-disks.md).
- **Proof that no fix exists:** In one history the region is idle in that interval. In another it acknowledges a write, and the remaining disks are then replaced by copies from before it. Those disks and the metastore are equal in both, so an answer for the first is wrong for the second.
- **Merges:** Since the fix of [H130](bug-H130-merge-ends-lagging-consumer.md), such a region does not merge for 1.5 times the change retention, even if it is empty.
