# H122: A change stream's own token gave `DataLoss` after a plain `declare-gone`

Status: fixed.

- **Found by:** independent model tester, review of the fix of [W94](bug-W94-feeds-after-old-disks.md).
- **Symptom:** No write was lost. A consumer read the changes from before the crash, and could not resume from their tokens.
- **Cause:** A token within a batch gave every range the time of its change. For a region that was idle then, that time is between its last record and its recovery.
- **Fix:** Such a token advances only the ranges of the changes that were sent.
- **Test:** `TestTokenAdvancesOnlyTheRangesOfSentChanges`.
- **Cost:** Such tokens are as long as a heartbeat's. It also caused [H124](bug-H124-slow-consumer-keeps-idle-positions.md).
- **Limit:** Regions that share a position, as at an `end_time` or after a merge, advance together. That is part of [H102](bug-H102-plain-declaration-ends-feeds.md).
