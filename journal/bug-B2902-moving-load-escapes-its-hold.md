# B2902: a moving load was sometimes split during its hold

Status: fixed.

- **Found by:** repeating the round's new tests. No release has this bug.
- **Symptom:** `TestLoadThatMovesThroughTheKeysIsSplitRarely` saw four or five splits in about 2% of its runs, against its limit of three.
- **Cause:** The hold of [B2003](bug-B2003-second-hot-range-is-not-spread.md) applied only once the neighbor had under a tenth of the part's rate. The part could be hot enough for a split while the neighbor still had 11 to 14%.
- **Fix:** After the first 10 s, the hold applies while the neighbor has under half. The two began equal, and a load that grows everywhere keeps them so.
- **Test:** That test, which is unchanged.
