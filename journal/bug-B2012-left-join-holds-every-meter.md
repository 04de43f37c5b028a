# B2012: `readings LEFT JOIN meters` held every meter

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** With 600,000 meters, that join, `NOT EXISTS (… meters …)` and `meters JOIN feeders JOIN readings` got 53200, even with `LIMIT 2`.
- **Cause:** A join had batches only if it held a plain scan, and the other side's rows without a match were not needed.
- **Fix:** In the [second plan](sql-fallback-plans.md), a join reads the side that it can look up by key, and holds batches of the other, whatever that is.
- **Rejected:** Dividing both sides into ranges of meters. It would keep the sums on the servers, but works only for two scans with the same order.
- **Cost:** The left join fetches every reading: 1.3 s for 1.2 million, against 0.9 s for the inner join.
- **Test:** `TestSortsAndJoinsHoldOneMeterOrBatch`, `TestFallbackPlansEqualPostgres`.
