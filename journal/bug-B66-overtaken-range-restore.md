# B66: a range restore failed when eight restores of other keys overtook it

Status: fixed.

- **Found by:** independent model tester, backups.
- **Symptom:** Of 32 restores of disjoint prefixes, four at a time, the largest failed and was applied in part.
- **Cause:** A region kept 8 receipts, and refused every older restore, whatever its keys.
- **First fix, since deleted:** It kept 16 KiB of receipts, about 400 with short keys, and the span of the keys of the dropped ones.
- **Fix:** The leader runs one range restore of a table at a time, and assigns its start time when its turn comes. The lock is a metastore record that the running request renews, so it outlasts a change of leader. The next request takes it after 10 s without a renewal. A region keeps 8 receipts again, and refuses every older restore, so no row is replaced twice even without the lock.
- **Rejected:** A lock in the leader's memory lets the waiting restores overtake the running one after a change of leader. Completing an abandoned restore before the next would delete writes long after its command had ended.
- **Attempt:** The summary kept up to 8 KiB of separate key ranges, and joined those with the longest common prefix. A test passed with 600 restores, but failed with 800. That only moves the bound, and not for a restore within the keys, so it was dropped.
- **Tests:** `TestRangeRestoresOfATableRunOneAtATimeAcrossLeaders`, `TestAbandonedRangeRestoreDelaysTheNextForABoundedTime`, `TestRepeatedRangeRestoreIsSkippedOrRefused`.
- **Cost:** A stalled restore delays the others of its table. One whose client stays away for 10 s loses its turn, and reports a partial restore if eight others then overtake it in a region. A leader of 0.5.0 takes no lock, so the same holds under it.
