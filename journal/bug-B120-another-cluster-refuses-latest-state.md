# B120: another cluster refuses the latest state of a source whose clocks were corrected

Status: fixed.

- **Found by:** independent model tester, review of the fix of [W103](bug-W103-latest-state-has-expired-cells.md).
- **Symptom:** A source with a TTL of 30 minutes restarted with clocks one hour ahead, which were then corrected. A new cluster with correct clocks refused the latest state of its continuous backup, although no cell had expired. Before that fix, the restore was exact. `--no-ttl --accept-expired-cells` restored every row.
- **Cause:** The backup's watermark stays ahead after the correction. The restore takes it for the source's TTL clock, by which the cells are overdue.
- **Rejected, by reading the code:** Undoing the refusal revives expired cells in a cluster whose time is behind the source's, which is worse. The segments do not distinguish the two cases.
- **Fix:** While the watermark is ahead of cluster time, each segment records the highest time by which the source can have expired a cell. That is its current time or the start of a backward step, but for a step out of a freeze it is the start of that freeze. The latest state expires cells by that time. Segments of 0.5.0 lack it, and are still refused, and so is a backup from before the freeze ([W381](bug-W381-outage-passes-expiry-bound.md)).
- **Tests:** `TestAnotherClusterRestoresTheLatestStateAfterTheClocksOfAHoldAreCorrected`, `TestBackupsContinueAfterTheClocksOfAHoldAreCorrected`; `TestLatestStateAfterABackwardStepHasNoCellThatExpiredBeforeIt` guards the other direction.
