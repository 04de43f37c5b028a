# B66: a range restore failed when eight restores of other keys overtook it

Status: not reproduced since the fix. The code still allows the narrower case in the [known issues](../README.md#known-issues).

- **Found by:** independent model tester, backups.
- **Symptom:** Of 32 restores of disjoint prefixes, four at a time, the largest failed and was applied in part.
- **Cause:** A region kept 8 receipts, and refused every older restore, whatever its keys.
- **Fix:** It keeps 16 KiB of receipts, about 400 with short keys, and the span of the keys of the dropped ones. Only a restore that is older than a dropped receipt and overlaps that span is refused.
- **Test:** `TestRangeRestoreOutlastsLaterRestoresOfOtherKeys`.
- **Cost:** Up to about 16 KiB in the manifest. A bound remains, because a region cannot know that a restore will not be retried.
