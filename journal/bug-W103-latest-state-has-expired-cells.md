# W103: a replay has cells that had expired in its source

Status: open. `TestLatestStateWithoutTTLInAClusterWithAnEarlierTimeHasNoExpiredCell` is expected to fail.

- **Found by:** independent model tester, review of the fix of [W100](bug-W100-replay-in-late-cluster-revives-cells.md).
- **Symptom:** The restoring cluster's time was 30 s behind the source's. A cell that had expired in the source returned without a warning: for good in a range restore of the latest state under a higher TTL, and with `--no-ttl`; until cluster time had caught up under its own TTL, also with `--at`.
- **Cause:** A region advances no TTL clock beyond cluster time. W100's check exempted every latest state, and every restore under the source's own TTLs.
- **Fixed part:** `--at` is refused whenever its instant has such a cell, and so is the latest state under a higher TTL. With `--no-ttl` the latest state warns. Test: `TestClusterWithAnEarlierTimeRefusesAStateWithAnExpiredCell`.
- **Cost:** Those refusals, until cluster time has reached the instant, and a scan that decides them.
- **Remains:** The latest state with its own TTLs or with `--no-ttl`. With that flag it also has the cells that expired between its backup and a hold of expiry ([B93](bug-B93-latest-state-in-a-hold-is-refused.md)).
- **Rejected, by reading the code:** Deleting the overdue cells would lose data. After a backward step, or in a hold that 0.4.0 did not record, the watermark is ahead of the source's TTL clocks, and the source has those cells. Refusing both forms would leave no restore with every stored write, which was B93. An exact fix needs each region's TTL clock in the segments, as [B97](bug-B97-start-of-a-hold-is-refused.md) does.
