# B2543: a disjunction's key ranges made a correlated subquery 40 times slower

Status: fixed before its release

- **Found by:** a model that tested the fix of [B2013](bug-B2013-lists-of-keys-scan-or-fail.md).
- **Symptom:** A subquery for each of 1,000 meters took 17 s instead of 0.4 s. 180 such disjunctions delayed a timeout by 4 s.
- **Cause:** Each scan derived all 48,000 ranges, and then kept those of its one meter. Only each disjunction's ranges had a bound.
- **Fix:** A scan whose first key part equals a value of the outer row derives no ranges from disjunctions. All disjunctions of a scan share [one bound](bug-H2541-key-ranges-exceed-gateway-memory.md).
- **Rejected:** Caching the ranges, which may depend on the outer row too.
- **Cost:** Such a scan reads its meter's rows, as in 0.6.0.
- **Test:** `TestScanForEachMeterDerivesNoFurtherRanges`, `TestLongConstantsAreNotMultipliedByAList`.
