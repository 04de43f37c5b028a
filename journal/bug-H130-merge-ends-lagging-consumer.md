# H130: a merge after a plain `declare-gone` ended a lagging consumer

Status: fixed.

- **Found by:** a model developer, with a Go test, from a lead. The fix of [W94](bug-W94-feeds-after-old-disks.md) caused it.
- **Symptom:** A consumer had not read a region's last writes when all servers crashed. After the declaration that region merged with an idle one, and the consumer got `ErrDiscontinuity`, although no write was lost.
- **Cause:** The merged region has the unconfirmed times of both. Those of the idle region contained the other's cursor.
- **Fix:** Regions whose unconfirmed times differ do not merge until those precede the lifetime of the changes.
- **Tests:** `TestMergeEndsNoCursorInTheUnconfirmedTimesOfTheOtherRegion`, and a mutant. The test of [W95](bug-W95-feed-skips-changes-after-merge.md) needed such a merge, so it now builds the merged change log itself.
- **Cost:** Such regions stay separate for 1.5 times the change retention. It also caused [B112](bug-B112-moves-for-refused-merges.md).
- **Rejected:** A key range for each interval needs another format, and pages that end at those keys.
