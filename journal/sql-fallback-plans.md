# A query that does not fit starts again with a slower plan

**Decision.** The planner keeps its fastest plan as the first. If that runs out of memory before its first row, or its lists exceed a request's limits, the execution plans the statement again with an option that avoids the cause.

## Problem

Some queries have a fast plan that holds every meter, and a slow one that holds few. `DISTINCT ON (meter_id) … ORDER BY meter_id, time DESC` can read one row of each meter backwards and sort those, or read every row forwards. `readings LEFT JOIN meters` can hold the meters and let the servers sum, or fetch every reading and look up its meter. There are no statistics, and a parameter's length is unknown when it is planned. With 600,000 meters and a gateway of 512 MiB, such queries failed ([B2011](bug-B2011-sorts-hold-every-meter.md), [B2012](bug-B2012-left-join-holds-every-meter.md), [B2013](bug-B2013-lists-of-keys-scan-or-fail.md)).

## Options

| Option | Finding |
| --- | --- |
| Always take the plan that holds little | Not built. It reads each meter's whole history where one row sufficed, and moves sums from the servers to the gateway. |
| Estimate from the sizes of regions | Not built. It needs a request for each statement, and a filter makes the estimate a guess. |
| Spill to disk | Not built. A gateway has no disk budget. |
| **Start again** | Both plans use the same nodes. The wasted work is bounded by the memory that the first plan may fill, unless its filter drops most rows. |

A window needs only adjacent partitions, which costs nothing, so it sorts one meter at a time in the first plan.

## Measurements

600,000 meters with two readings each, a cluster on three shared cores, three runs each, one version after the other:

| Query | 0.6.0 | Now |
| --- | --- | --- |
| `rank()` by `kwh` for each meter | 53200 | 1.2 to 1.3 s |
| The same for 50,000 meters | 119 to 153 ms | 135 to 152 ms |
| `DISTINCT ON … time DESC LIMIT 1` | 53200 after 0.4 s | 0.4 s |
| Sum by feeder with `LEFT JOIN` | 53200 after 0.4 s | 1.3 s |
| The same with `JOIN` | 804 to 842 ms | 889 to 927 ms |
| 500 complete keys in a row list | over 8 s | 63 to 100 ms |

`TestFallbackPlansEqualPostgres` runs the random queries with the options set from the start.

## Joins that keep their order

The second plan joined in batches, but a sort or grouping above the join then held every meter ([B2840](bug-B2840-joins-by-key-lose-their-order.md)).

| Option | Finding |
| --- | --- |
| Sort each batch's result | Not built. A batch of meters has any number of readings. |
| **Hold the one match of each row, and emit in the batch's order** | For lookups of a table with one key part. It needs no order of the key, so it also serves text ids. |
| **Merge** | If both sides ascend by the key, a row without a match is emitted before the next higher probe row. It holds nothing more. |
| Join every `IN`, and read `max(time)` forward, in the second plan | Not built. Queries that this plan answers with one row of each meter would read all of them. They are a third and a fourth plan, each tried only if it differs. |

A join keeps its order only if a consumer uses it. The first guess was that `max(time) … ORDER BY 1` streams as other groups do; the test with 24 KiB showed that it scans backward.

Seconds through psql, with 3.3 readings a meter, 132 MiB for the statement, and the cluster on the client's three cores. One run each; the first eight got 53200 on 3 million meters before. Each result at that size equaled PostgreSQL's.

| Query | 750,000 meters | 3 million |
| --- | --- | --- |
| `(meter_id, time) IN (… max(time) …)` | 2.8 | 11.1 |
| All of `readings LEFT JOIN meters`, in key order | 6.5 | 24.5 |
| `RIGHT JOIN`, `max(time)` by meter, in order | 2.2 | 9.2 |
| `LEFT JOIN`, peak by meter and name | 2.9 | 11.7 |
| `meters LEFT JOIN` the peaks | 2.6 | 8.8 |
| `meters LEFT JOIN` a `row_number` | 5.2 | 15.2 |
| `DISTINCT ON` over `meters LEFT JOIN readings` | 4.0 | 9.2 |
| The same over `readings LEFT JOIN meters` | 4.8 | 10.4 |
| `max(time)` by meter, in order | 1.5 | 3.5 |
