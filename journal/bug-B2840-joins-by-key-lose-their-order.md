# B2840: a latest reading or a peak exceeded the memory once the query also joined or sorted

Status: fixed

- **Found by:** a model that ran 51 spellings of [B2011](bug-B2011-sorts-hold-every-meter.md) and [B2012](bug-B2012-left-join-holds-every-meter.md) on 3 million meters.
- **Symptom:** 53200 for `readings LEFT JOIN meters` with `ORDER BY`, `GROUP BY` or `DISTINCT ON` by meter, for `meters LEFT JOIN` a subquery with groups or a window, for `(meter_id, time) IN (SELECT meter_id, max(time) …)`, and for `max(time) … GROUP BY 1 ORDER BY 1`.
- **Cause:** A join in batches had no order, and could look up only a plain scan, by its first equality. `IN` held its subquery's result. `max(time)` scans backward, so its groups descend.
- **Fix:** In the [fallback plans](sql-fallback-plans.md#joins-that-keep-their-order), a join keeps its order and looks through groups and windows, `IN` becomes a join, and the scan can go forward.
- **Cost:** The fallback plans' times are in that entry. A query can start four times.
- **Limit:** `NOT IN`, `EXCEPT`, `FULL JOIN` and a sort of all meters by their peak still fail at that size. The manual names another spelling for each.
- **Test:** `TestSortsAndJoinsHoldOneMeterOrBatch` and `TestJoinsByKeyEqualPostgres`.
