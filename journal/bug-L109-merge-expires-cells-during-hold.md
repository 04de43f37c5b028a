# L109: a merge during a hold expired cells

Status: fixed.

- **Found by:** an independent model tester, who looked for the mistake of [L107](bug-L107-range-restore-expires-other-rows.md) elsewhere.
- **Symptom:** A region was empty when the cluster stopped, and accepted a backdated cell during the hold. The cell was gone after a merge.
- **Cause:** A hold stops each region's TTL clock where it is, and a merged region takes the later of the two.
- **Fix:** Regions with a TTL do not merge while expiry is held. The error names `clock confirm`.
- **Test:** `TestRegionsWithRowsAndATTLMergeOnlyAfterAFreezeOfExpiry`.
- **Cost:** Such merges fail until the hold ends, unless one region is empty ([B116](bug-B116-no-merge-during-hold.md)).
