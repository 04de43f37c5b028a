# B2013: a list of keys scanned the whole table, and a long list or constant failed

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** `(meter_id, time) IN (…)`, or two ranges of meters joined by `OR`, read every row. An array or a `FILTER`'s subquery with over 32,768 values got 22000. So did a comparison of the last key part with 4,200 bytes.
- **Cause:** Key ranges came only from top-level conjuncts. A list was sent by the size of its expression, which says nothing of an array, and a `FILTER`'s list was taken for key ranges. Clipping a skip scan's bounds could leave an empty range, and a reverse scan's resume key was not clipped.
- **Fix:** A disjunction gives the client a filter on the key that it implies, and the client reads the union of its alternatives' ranges. An execution measures its constants, and changes to a [plan](sql-fallback-plans.md) that keeps them local if they are too long. An empty skip range selects nothing, and both directions clip.
- **Rejected:** One list for each key part. 500 keys would be 250,000 ranges.
- **Cost:** With lists of over 14,000 values, each request is built once more. The servers' requests are unchanged.
- **Test:** `TestDisjunctionsReadOnlyTheirKeys`, `TestLongListsAndConstantsHaveResults`, `TestRangesOfAKeyFilterHaveItsKeys`, `TestLongBoundOfASkipScanGivesAValidResumeKey`.
