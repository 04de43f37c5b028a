# B2990: a correlated subquery derived the ranges of a row list for each outer row

Status: fixed before its release

- **Found by:** a model that tested the fix of [B2841](bug-B2841-row-lists-scan-or-take-quadratic-time.md), which caused it.
- **Symptom:** 300 outer rows and `(meter_id, time) IN` a subquery of 20,000 rows took over 10 s instead of 0.2 s.
- **Cause:** Only a scan that was correlated by one equality skipped its key filters ([B2543](bug-B2543-key-filter-is-derived-for-each-row.md)).
- **Fix:** If another row bounds the first key part in any way, a row list gives ranges only to the scan's first run. That run is the only one of most joins.
- **Cost:** The later runs read the keys that the outer row selects, as in 0.6.0.
- **Test:** `TestScanForEachMeterDerivesTheRangesOfARowListOnce`.
