# B2003: a second hot range is not spread for an hour

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A key range was hot, was spread, and cooled down. Another range of the same former region, with 15,000 gets a second, was still on one server after 43 s.
- **Cause:** A load that moves through the keys ends up in the first or last part of a split. So for an hour such a part was not split while its neighbor had under a tenth of its requests. Any later hot range looks like that, because those two parts hold all other keys of the region.
- **Fix:** The leader forgets a part as soon as, 10 s or more after the split, it has at most 1.5 times its first rate. A moving load makes that rate grow from the start, whereas a steady or ended one does not. The hold is 10 s, and four times as long after each further split of the same moving load, up to an hour. Since [B3185](bug-B3185-ascending-keys-are-split-without-end.md), such a part is not forgotten, and its next hold is twice as long.
- **Rejected:** Forgetting a part whose neighbor still has load after 10 s. A load that passed its own width in 40 s then had five splits in 160 s.
- **Cost:** A moving load is split six times in its first hour instead of once. Ranges that each stay hot for under 10 s after their split, without a pause, count as one moving load.
- **Test:** `TestEachHotRangeOfARegionIsSpread`, and `TestLoadThatMovesThroughTheKeysIsSplitRarely` for the hold.
