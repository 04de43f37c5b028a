# W95: a feed from time 0 skipped changes after a declaration and a merge

Status: fixed.

- **Found by:** an independent model tester. The fix of [W94](bug-W94-feeds-after-old-disks.md) caused it.
- **Symptom:** After a plain `declare-gone`, a written region merged with an idle one. `regiondb changes` then succeeded without a retained write.
- **Cause:** If the retention begins in a region's unconfirmed times, the feed starts after them. A merge extends those times to the other region, which has changes in them.
- **Fix:** The region refuses such a start if it would skip a change.
- **Test:** `TestFeedFromTimeZeroSkipsNoChangeOfAMergedRegion`.
- **Cost:** That feed gets `ErrDiscontinuity` until those changes leave the retention, as a case of [H102](bug-H102-plain-declaration-ends-feeds.md). Since [H130](bug-H130-merge-ends-lagging-consumer.md), that also needs a raised retention or a backward step.
