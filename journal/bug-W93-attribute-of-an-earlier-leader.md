# W93: a restore omitted an attribute from before the upgrade

Status: open. Fixed from the first snapshot that has the change. Earlier instants are refused if the change is detectable.

- **Found by:** independent model tester, upgrades.
- **Symptom:** An attribute changed under a leader of 0.4.0. After the finalization and seven more alterations, `snapshot restore --at` omitted it at an instant after the finalization.
- **Cause:** The history of [W78](bug-W78-attributes-of-a-deleted-base.md) lacks that change. Only the new leader's first base had it, and that base was deleted as excess.
- **Fix:** A base is no excess if its attributes differ from those that its predecessor and the history give. A restore as a new table is refused if the next snapshot, or else the table, differs from its base in that way.
- **Tests:** `TestBaseWithAnUnrecordedAttributeChangeIsKept`, `TestInstantAfterAnUnrecordedAttributeChangeIsRefused`. `TestInstantBeforeTheRevertOfAnUnrecordedChangeHasItsAttributes` is expected to fail.
- **Cost:** For the length of the retention, such bases are kept beside the seven others. The time of the change is unknown, so the instants between the previous retained snapshot and the change are refused too, although 0.4.0 restored them correctly. Their rows still restore into an existing table.
- **What remains:** An instant gets the earlier attributes, as in 0.4.0, if the change was reverted or overwritten before the next snapshot, or if the history has dropped a later change of that interval. So does a restore by a leader or a command of 0.4.0.
- **Proof that no check is complete:** In one history a leader of 0.4.0 changes an attribute and reverts it between two snapshots. In another the attribute never changes. The table's definition and the snapshots are equal in both, so an answer for the second is wrong for the first.
