# B66: a range restore failed when eight restores of other keys overtook it

Status: open.

- **Found by:** independent model tester, backups.
- **Symptom:** Of 32 restores of disjoint prefixes, four at a time, the largest failed and was applied in part.
- **Cause:** A region kept 8 receipts, and refused every older restore, whatever its keys.
- **Fix:** It keeps 16 KiB of receipts, about 400 with short keys, and the span of the keys of the dropped ones. Only a restore that is older than a dropped receipt and overlaps that span is refused.
- **What remains:** The span also covers keys between those of the dropped receipts. With bounded state, a region cannot tell every first attempt from a retry, and applying a retry would delete later writes. Two designs were rejected without an implementation. Making later restores wait would let one stalled restore block the others. Giving a refused part a new start time is safe only if no other attempt of the request has ever sent it, which no leader records.
- **Attempt:** The summary kept up to 8 KiB of separate key ranges, and joined those with the longest common prefix. The test below passed with its 600 restores, but failed with 800. That only moves the bound, and not for a restore within the keys, so it was dropped. A fix needs the leader to tell each region which restores have ended, and each commit to depend on its restore's record.
- **Tests:** `TestRangeRestoreOutlastsLaterRestoresOfOtherKeys`. `TestRangeRestoreOutlastsLaterRestoresOnBothSidesOfItsKeys` is expected to fail.
- **Cost:** Up to about 16 KiB in the manifest. A bound remains, because a region cannot know that a restore will not be retried.
