# B116: emptied regions do not merge during a hold of expiry

Status: fixed.

- **Found by:** a model review of the journal, with a Go test.
- **Symptom:** A region of a table with a TTL lost all rows during a hold. It merged only after `clock confirm`. Release 0.4.0 promises that merge after about 20 s.
- **Cause:** The fix of [L109](bug-L109-merge-expires-cells-during-hold.md) refuses each such merge, because the later of the two TTL clocks can expire the other region's cells.
- **Fix:** If one region has no rows, the merged region takes the other's TTL clock, so no cell expires or returns. Only two regions with rows and different clocks are refused, and the balancer merges no such pair. A table with a change retention still waits, because of [W380](bug-W380-merge-lowers-frozen-clock.md).
- **Tests:** `TestEmptiedRegionWithATTLMergesWhileExpiryIsFrozen`, `TestBalancerMergesEmptiedRegionsWhileExpiryIsFrozen`.
