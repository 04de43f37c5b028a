# W93: a restore omitted an attribute from before the upgrade

Status: fixed.

- **Found by:** independent model tester, upgrades.
- **Symptom:** An attribute changed under a leader of 0.4.0. After the finalization and seven more alterations, `snapshot restore --at` omitted it at an instant after the finalization.
- **Cause:** The history of [W78](bug-W78-attributes-of-a-deleted-base.md) lacks that change. Only the new leader's first base had it, and that base was deleted as excess.
- **Fix:** A base is no excess if its attributes differ from those that its predecessor and the history give.
- **Test:** `TestBaseWithAnUnrecordedAttributeChangeIsKept`.
- **Cost:** For the length of the retention, such bases are kept beside the seven others. An instant between the change and the first base that has it still gets the earlier attributes, as in 0.4.0.
