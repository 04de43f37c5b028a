# H2766: a change stream never passed a change of families if over 16 regions had merged since

Status: fixed before its release.

- **Found by:** an independent model tester.
- **Symptom:** A table of 20 regions got a family, and its regions merged into one. A stream from before that delivered 16 of 60 changes, and then only heartbeats.
- **Cause:** The fix of [B110](bug-B110-partition-of-merged-regions-splits.md) assumed that a feed needs one range for each region. It needs one for each former region until all have reached a change of families. At 17 the gateway rewound to one position, and the feed divided it again.
- **Fix:** If the ranges outgrow the limit again and the watermark has not advanced since the last rewind, the partition splits by those ranges, as in 0.6.0. So each rewind makes progress, whatever divides the feed.
- **Rejected:** Splitting only when ranges wait at a change of families would leave any other cause of division a loop.
- **Cost:** Such a partition still closes with few regions, after about two rewinds.
- **Test:** `TestStreamPassesAChangeOfFamiliesBeforeManyMerges`.
