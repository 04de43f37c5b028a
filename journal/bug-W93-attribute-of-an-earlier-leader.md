# W93: a restore omitted an attribute from before the upgrade

Status: fixed.

- **Found by:** independent model tester, upgrades.
- **Symptom:** An attribute changed under a leader of 0.4.0. After the finalization and seven more alterations, `snapshot restore --at` omitted it at an instant after the finalization.
- **Cause:** The history of [W78](bug-W78-attributes-of-a-deleted-base.md) lacks that change. Only the new leader's first base had it, and that base was deleted as excess.
- **First fix, since deleted:** The leader compared each base with the next snapshot, refused an instant between two that differed without a recorded change, and kept such bases. It missed a change that was reverted.
- **Fix:** A restore as a new table is refused if its base [precedes cluster version 3](replay-base-version.md). The leader takes a new base at once.
- **Tests:** `TestNewTableIsRefusedFromABaseBeforeClusterVersion3`, `TestBaseOfClusterVersion3OutlastsTheNextFinalization`, `TestFirstBaseOfClusterVersion3IsKept`.
- **Cost:** Every instant before the first base of version 3 restores only into an existing table.
- **Proof that no check is complete:** In one history a leader of 0.4.0 changes an attribute and reverts it between two snapshots. In another the attribute never changes. The table's definition and the snapshots are equal in both, so an answer for the second is wrong for the first.
