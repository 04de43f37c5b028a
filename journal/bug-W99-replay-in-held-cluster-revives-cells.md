# W99: a replay in a cluster that holds expiry revived another cluster's cells

Status: fixed.

- **Found by:** independent model tester, operator tools.
- **Symptom:** A standby cluster started after an hour, and so held expiry. Its restore of another cluster's continuous backup had cells that had expired in the source. They stayed after `clock confirm` if the restore had `--no-ttl` or replayed a raised TTL. A restore of a copy to an instant of its own hold had the cells that `replicate` had expired before a raise.
- **Cause:** The leader limited every TTL clock of a replay to the start of its own hold, although the source's clocks had not stopped.
- **Fix:** The command applies that limit, and only to times of its own cluster for which no change or segment records the TTL clock.
- **Tests:** `TestReplayInAnotherClusterThatHoldsExpiryRevivesNoCell`. `TestReplayKeepsTheCellsOfALocalHoldThatItsSegmentsLack` covers the remaining limit.
- **Cost:** One more request to the leader for each replay of the cluster's own changes.
