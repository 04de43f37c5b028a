# W2221: `CompareTables` missed the target's rows before a region's first row

Status: fixed.

- **Found by:** a model that tested 0.6.0 with HBase 2.6.4.
- **Symptom:** The first 900 rows of each of two regions were deleted in HBase. The target had ten times the rows of the source, and the job printed `BADROWS=0`.
- **Cause:** HBase's `Verifier` starts its scan of the target at the first source row of each split.
- **Fix:** A subclass also scans the target from the split's start to that row, or the whole split if the source has none. That removes the manual's exception for empty regions.
- **Test:** `peers/hbase/check-migration`, "a row before the source's first". It needs a running HBase, so CI does not run it.
