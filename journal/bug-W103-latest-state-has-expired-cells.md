# W103: a replay has cells that had expired in its source

Status: fixed.

- **Found by:** independent model tester, review of the fix of [W100](bug-W100-replay-in-late-cluster-revives-cells.md).
- **Symptom:** The restoring cluster's time was 30 s behind the source's. A cell that had expired in the source returned without a warning: for good in a range restore of the latest state under a higher TTL, and with `--no-ttl`; until cluster time had caught up under its own TTL, also with `--at`.
- **Cause:** A region advances no TTL clock beyond cluster time. W100's check exempted every latest state, and every restore under the source's own TTLs.
- **Fix:** A restore whose instant has such a cell is refused, also that of the latest state in its own cluster. So is the latest state with `--no-ttl` from a hold that has no backup. `--no-ttl --accept-expired-cells` asks for those cells, so every stored write stays restorable ([B93](bug-B93-latest-state-in-a-hold-is-refused.md)).
- **Tests:** `TestLatestStateAfterABackwardStepHasNoCellThatExpiredBeforeIt`, `TestClusterWithAnEarlierTimeRefusesAStateWithAnExpiredCell`, `TestLatestStateWithoutTTLNeedsNoBackupOfItsHold`.
- **Cost:** Those refusals, until cluster time has reached the instant, a scan that decides them, and one more flag. [B120](bug-B120-another-cluster-refuses-latest-state.md) exempts the corrected clocks of a freeze.
- **Rejected, by reading the code:** Deleting the overdue cells would lose data in that same case. An exact restore needs each region's TTL clock in the segments, as [B97](bug-B97-start-of-a-hold-is-refused.md) does.
