# SQL's speed beside PostgreSQL, DuckDB and the main job

**Decision.** `peers/sql` compares the three systems through the real port, and `bench` sends checked SQL beside the main job. A join of every meter runs in batches, `EXISTS` becomes a join, and the servers group by a measurement inside an expression. A page of a scan yields its CPU every 150 µs. A request still serves one region.

*Busy* below is two vCPUs of a machine with a load average of 35 to 75. *Idle* is a machine with 32 AMD EPYC cores and no other work. Unless stated, the data is 26.7 million readings, and a figure is the median of three or five runs.

## A fair comparison

The targets came from a trial in which DuckDB read one Parquet file. Here both peers store the rows by day, as they arrive, so a query of one day reads 1.9 million rows in them too. PostgreSQL first had one table with a BRIN index. Partitions load in parallel. In runs that did not alternate, they made Q4 a third faster, and Q5 and Q8 30 to 38% slower. Its JIT compiler changed Q5 and Q11 by 5 to 11% in single runs, and is off.

My first version compacted regiondb's table, which I took for its best case. That holds for a bill, but it is the worst case for one day: each meter then has a block of its own. The program now times three states.

All queries at da966e5d, with three timed rounds (busy):

| Median (range), ms | daily | compacted | live | native | postgres | duckdb |
| --- | --- | --- | --- | --- | --- | --- |
| one row | 0.40 (0.29–2.71) | 0.31 (0.20–0.93) | 0.23 (0.13–0.80) | 0.11 (0.07–0.95) | 0.18 (0.13–0.65) | 1.8 (1.2–15.8) |
| Q1 last day | 0.61 (0.46–1.76) | 0.53 (0.34–4.67) | 0.56 (0.28–1.43) | 0.22 (0.15–3.63) | 0.33 (0.22–0.85) | 1.7 (1.3–4.5) |
| Q2 daily totals | 0.67 (0.51–2.11) | 0.49 (0.31–1.72) | 0.55 (0.37–2.06) | 0.36 (0.25–1.04) | 2.0 (1.2–3.1) | 5.4 (3.1–12.0) |
| Q3 latest reading | 0.51 (0.37–1.80) | 0.35 (0.17–1.31) | 0.24 (0.13–1.28) | 0.15 (0.10–0.23) | 0.37 (0.27–1.11) | 15 (10–21) |
| Q4 feeder curve | 8.6 (5.8–11.5) | 7.6 (5.9–7.8) | 14 (12–15) | | 20 (20–26) | 16 (15–18) |
| Q4 seven days | 16 (15–18) | 13 (12–18) | 24 (23–25) | | 144 (137–155) | 84 (79–85) |
| Q5 bill | 124 (102–125) | 111 (99–114) | 331 (325–370) | | 3040 (2675–3157) | 349 (283–417) |
| Q6 time-of-use bill | 221 (217–240) | 186 (186–196) | 716 (690–733) | | 12392 (11247–12642) | 4603 (4404–4784) |
| Q7 sags | 40 (39–42) | 77 (67–85) | 236 (233–261) | | 426 (376–450) | 83 (67–84) |
| Q8 gaps | 60 (53–65) | 87 (76–87) | 209 (163–223) | | 678 (479–767) | 100 (93–134) |
| Q9 outages | 37 (29–43) | 39 (37–43) | 38 (35–42) | | 0.66 (0.62–0.73) | 3.2 (3.0–3.4) |
| Q10 serial number | 4.0 (3.6–4.6) | 4.6 (4.6–4.6) | 4.6 (4.6–4.7) | | 0.22 (0.17–0.23) | 1.6 (1.4–2.6) |
| Q11 system curve | 48 (34–50) | 80 (76–81) | 201 (198–221) | | 333 (327–400) | 63 (56–74) |
| curves by tariff | 110 (100–115) | 130 (127–166) | 326 (326–350) | | 842 (619–948) | 572 (531–614) |
| curves of all feeders | 187 (170–194) | 195 (187–197) | 510 (493–519) | | 583 (579–622) | 71 (69–84) |
| totals by feeder | 163 (163–176) | 120 (115–135) | 355 (350–407) | | 4154 (4036–4306) | 139 (133–140) |
| readings below a threshold | 125 (123–149) | 114 (113–114) | 394 (387–434) | | 1101 (958–1112) | 29 (28–35) |
| highest readings | 411 (403–412) | 453 (422–481) | 718 (711–758) | | 307 (299–359) | 15 (15–17) |
| meters by quality | 89 (60–94) | 102 (88–109) | 254 (254–325) | | 952 (889–960) | 121 (106–146) |
| histogram | 162 (136–169) | 180 (177–182) | 327 (323–376) | | 499 (464–513) | 59 (56–77) |
| product of columns | 393 (392–414) | 433 (419–435) | 715 (664–726) | | 377 (356–398) | 19 (18–19) |
| silent meters | 93 (90–108) | 80 (74–95) | 98 (84–132) | | 2856 (2710–2955) | 309 (303–352) |
| meters without readings | 45 (43–52) | 70 (44–72) | 61 (48–68) | | 118 (114–142) | 67 (45–79) |
| peak days | 292 (272–315) | 254 (245–260) | 529 (509–544) | | 8339 (7988–8981) | 3572 (3200–3771) |
| steps | 1069 (985–1070) | 1063 (830–1111) | 1219 (1182–1234) | | 1778 (1742–1848) | 338 (284–423) |
| rounded products | 631 (599–697) | 659 (658–662) | 865 (809–903) | | 654 (588–737) | 81 (73–88) |

Every result was equal. DuckDB's Q6 is slow because of its time zones.

**Ten times the data is not measured in full.** Its 14 days had not loaded after 385 s on the idle machine: an import of 19 million rows took 11 to 15 s beside PostgreSQL's load. Ten times the meters with only one day, 19.1 million readings, gave this (busy, before the yield; tests shared the cores during the last rows):

| Median (range), ms | daily | postgres | duckdb |
| --- | --- | --- | --- |
| Q4 feeder curve | 11.0 (8.3–12.6) | 40 (38–43) | 95 (92–106) |
| Q7 sags | 285 (281–299) | 4351 (4299–4467) | 528 (488–535) |
| Q8 gaps | 596 (407–657) | 7787 (7566–8966) | 898 (573–1367) |
| Q11 system curve | 317 (313–329) | 4199 (3957–4396) | 344 (325–500) |

## What each change gained

| Change (busy) | Query | Before | After |
| --- | --- | --- | --- |
| Batches of an eighth of the budget, and groups that stream by the meters' key (898174e9) | Q8 on 3 million meters with two readings each, three alternating runs | 1,273–1,277 MB; 11.5–11.9 s | 200–205 MB; 6.4–6.7 s |
| The same | Q8 on 20,000 meters | 117 ms | 124 ms, within the noise |
| `EXISTS` as a join with the first row of each key (898174e9) | Meters without readings | 2,246 ms | 102 ms |
| Partial groups with identical keys, so that any function can follow (bef62d24) | Histogram of `round(volts)`; compacted before, daily after | 1,867 ms | 215 ms |
| Division in 64 bits (db6ba24d) | Rounded products | 2,299 ms | 784 ms |
| Numerics are formatted in place, and one meter is read on the caller's goroutine (b57a9bad); not measured apart | Q1 | 0.80–0.88 ms | 0.68 ms |
| A seek keeps its partition's parsed keys (d72a9d0d) | `BenchmarkSelect/plain/sags`, three alternating runs | 56–57 ns a row | 49–53 |
| The goroutines of a query's regions are reused (db6ba24d) | A feeder over 800 regions, three alternating runs | 21.0–22.0 ms of gateway CPU | 18.8–19.5 |
| A memtable's run ends after 32 rows if the reducer may seek (da966e5d) | Q4 on an unflushed day | 29 ms | 13 ms |
| [The reducer gathers unflushed rows](read-speed.md), and other changes of the engine | Q11 on an unflushed day | 620 ms | 201 ms |

Under a `LIMIT`, the join's first batch has twice the limit's rows, and each further one eight times as many. In three alternating runs of 20 queries on three days (busy), `WHERE EXISTS (…) LIMIT 10` fell from 28.9–30.2 ms to 1.7–1.9. A `NOT EXISTS` that never reaches its limit of 100 rose from 41.9–43.9 ms to 46.0–48.3. A measurement is a key only if it is the only one, since `(meter, kwh)` would make most rows a group. A column of unique values, such as a register, still does that.

A loop without calls for the sums of a load curve gained nothing, and was not committed. Searching a block's last run first gained little, and would cost each get a comparison.

## What limits the rest

**One day of a meter costs 5 µs before its first row, and 3.5 ns for each row** (busy, compacted). Half of that is the seek: three searches of key runs, the cache, and the header of a block. No part exceeds a fifth. DuckDB has no cost for a meter, and about 65 ns for a row, so a day of 96 rows is where the two meet. Twice its speed would need a reducer that takes a block of many meters as one batch, and blocks that hold one day.

Q4 first scans all meters for the feeder, at 200 ns a row in one region, where PostgreSQL has an index. That is half of its time.

Later profiles on three days of data (busy) found no small change that would meet a target:

| Query | Servers' CPU |
| --- | --- |
| Q11 | Sums 23%, decoding 16%, finding each row's group 7%, the reducer's work for each meter's key 26% |
| Q11, unflushed | The reducer 46%, the memtable's cursor 28%; no function has 10% by itself |
| All columns of one feeder's meters | Rows of row blocks 69%, columnar blocks 24%; no function has 7% by itself |
| Q4, after the balancer had split the busy meters into seven regions | 5.3 ms instead of 8.1, of which the meters took 1.5. The reducer 37%, seeks 20%. |

A query uses one processor of each server, so a table of one region is read by one core.

Rows that reach the gateway cost about 400 ns each on both sides together, as in PostgreSQL and 20 times as much as in DuckDB. `ORDER BY kwh LIMIT 10` could send its current bound with each page. That was not built.

## Two years against two weeks

1,000 meters in five regions, cached, through `pgbench`; the means of 150 queries in four alternating rounds (busy). The history was imported two weeks at a time, with the timestamps of its age.

| ms | Two weeks | Two years, in 32 to 34 files a region | Two years, compacted |
| --- | --- | --- | --- |
| Q7 | 5.5–5.9 | 6.2–6.4 | 6.1–6.6 |
| Q11 | 5.7–6.2 | 6.2–6.6 | 6.3–6.5 |

## A prepared read of one row

With `pgbench` and one caller, the gateway took 94 to 95 µs at first and 78 to 80 µs at the end; with 16 callers, 64 and 55 (busy). The runs did not alternate, and the machine's load may explain the change. System calls are 27% of the profile and the scheduler 17%. Nothing in SQL exceeds 5%.

## Beside the main job

`kobalt-sql.json` adds 40 charts a second, half of them over 500 meters, and starts a bill of 9 million rows every 2 s. A sum is checked against the range of the states that concurrent writes allow, which is one value for most groups.

| Three alternating runs of 20 s (idle, d72a9d0d) | Without SQL | With SQL |
| --- | --- | --- |
| Read p99, ms | 1.57\*; 0.85; 0.80 | 2.61\*; 2.16; 2.37 |
| Slow reads of 501,313 | 0; 0; 0 | 3; 83; 0 |
| Servers' cores; gateways' | 3.9–4.4 | 6.4–7.0; 1.0–1.1 |
| Median of a meter's chart; a feeder's; a bill, ms | | 1.5–1.6; 46–51; 660–750 |

\* The host withheld 0.5 and 0.9 cores.

That missed the target of twice the p99. A bill's page is a whole region, about 5 ms. Single runs of 9 s (idle, da966e5d with a patch for each variant) showed that the bill was the cause, and that gets waited for the kernel, not for Go's scheduler:

| Variant | Read p99, ms | Median of a bill, ms |
| --- | --- | --- |
| Only the charts | 0.96 | |
| Only the bills | 2.48 | 659 |
| Both, with eight processors in a server instead of four | 2.42 | 676 |
| Both, with pages of 64 KiB | 1.29 | 1,057 |
| **Both, with `sched_yield` every 150 µs of a page** | 1.21 | 745 |
| The same, with the gateways under `SCHED_IDLE` | 1.15 | 745 |
| No SQL, with the yield | 0.72 | |

The two runs without a change met a host that withheld 6 to 9 cores, and had 10.1 and 12.5 ms.

That plain yield starves a page on a CPU that is really shared. Beside one busy loop, `BenchmarkSelect/plain/bill` took 73 to 87 ms instead of 8.4 to 9.5, because each yield gave away a time slice. `processors.Pacer` therefore runs for as long as its last yield took, which gave 15 to 17 ms. It differs from the variant only after a yield of over 150 µs.

A feeder's 500 meters are in about 370 of the 800 regions, and each region takes a request: about 110 µs on the server and 55 in the gateway (busy). One request for all regions of a server would save about 40% of that, and was not built.

**The yield with its backoff meets the target** (idle, fbcaef70, three alternating runs of 20 s). The read p99 was 0.98, 0.85 and 0.83 ms without SQL, and 1.47, 1.16 and 1.25 with it. Slow reads were 4, 0 and 0, against 56, 0 and 50. A bill's median was 758 to 807 ms.
