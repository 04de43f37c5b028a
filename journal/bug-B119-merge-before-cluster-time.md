# B119: a merge before the start of cluster time asked for `clock confirm`

Status: fixed.

- **Found by:** seed 57673 of the cluster's simulation, at 791d67c7.
- **Symptom:** Half a second after a restart of all nodes, a merge in a table with a TTL failed for good with "expiry is held", although there was no hold.
- **Cause:** With an absent coordinator and clocks that disagree, cluster time starts 3 s after the regions have opened. Until then a server's clock reports a hold, so that nothing expires, and the fix of [L109](bug-L109-merge-expires-cells-during-hold.md) took that for a real one. The check for a region's clock in the future also passed without a time.
- **Fix:** A server without cluster time refuses a merge as unavailable, so the merge is repeated.
- **Test:** `TestMergeWaitsForClusterTimeAfterARestart`.
- **Cost:** Merges in tables without a TTL also wait for cluster time, as writes do.
