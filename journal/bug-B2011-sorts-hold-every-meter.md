# B2011: a meter's latest or highest reading, or its gaps, exceeded the memory

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** `OVER (PARTITION BY meter_id ORDER BY kwh DESC)`, a second window, any window by a text id, and `DISTINCT ON (meter_id)` got 53200 on 600,000 meters.
- **Cause:** A sort was either left out or held its whole input.
- **Fix:** A sort can take one run of equal keys at a time. A window's sort does so if a partition key is a prefix of the row key, also above groups, joins and other windows. `ORDER BY` and `DISTINCT ON` do so in the [second plan](sql-fallback-plans.md).
- **Rejected:** Runs for every `ORDER BY`. They fix the scan's direction, so the latest reading of each meter would read all of them.
- **Cost:** See the second plan's measurements. The rows of a window query without `ORDER BY` can come in another order.
- **Limit:** `ORDER BY` a text or an unpadded first part still holds its input, because the keys have another order.
- **Test:** `TestSortsAndJoinsHoldOneMeterOrBatch`, `TestFallbackPlansEqualPostgres`, and new forms among the random queries.
