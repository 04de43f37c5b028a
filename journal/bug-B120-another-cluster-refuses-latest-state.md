# B120: another cluster refuses the latest state of a source whose clocks were corrected

Status: open. `TestAnotherClusterRestoresTheLatestStateAfterTheClocksOfAHoldAreCorrected` is expected to fail.

- **Found by:** independent model tester, review of the fix of [W103](bug-W103-latest-state-has-expired-cells.md).
- **Symptom:** A source with a TTL of 30 minutes restarted with clocks one hour ahead, which were then corrected. A new cluster with correct clocks refused the latest state of its continuous backup, although no cell had expired. Before that fix, the restore was exact. `--no-ttl --accept-expired-cells` restored every row.
- **Cause:** The backup's watermark stays ahead after the correction. The restore takes it for the source's TTL clock, by which the cells are overdue.
- **Rejected, by reading the code:** Undoing the refusal revives expired cells in a cluster whose time is behind the source's, which is worse. The segments do not distinguish the two cases.
- **Remains:** A fix needs each region's TTL clock in the segments, as W103 and [B97](bug-B97-start-of-a-hold-is-refused.md) do.
