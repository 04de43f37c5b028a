# B112: The balancer kept moving regions for merges that were refused

Status: fixed.

- **Found by:** independent model tester, review of the fix of [H130](bug-H130-merge-ends-lagging-consumer.md), which caused it.
- **Symptom:** After a plain `declare-gone`, an idle table of 24 regions, most of them emptied, had 122 moves in 250 s. That would have lasted 1.5 times its change retention.
- **Cause:** The balancer moves an emptied region to its neighbor's server before the merge. The server refused the merge, and the balancer then evened out the region counts. A hold of expiry had the same effect on tables with a TTL.
- **Fix:** The balancer plans no merge with a region whose manifest shows unconfirmed times, a TTL during a hold of expiry, or a clock in the future. It moves such a region like any other.
- **Tests:** `TestBalancerMovesNoRegionForAMergeAfterADeclaration`, `TestBalancerMergesEmptiedRegionsWhileExpiryIsFrozen`.
- **Cost:** The halves of such a region have the same unconfirmed times, and now merge only by `region merge` until those have passed.
