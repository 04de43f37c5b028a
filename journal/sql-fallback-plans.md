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
