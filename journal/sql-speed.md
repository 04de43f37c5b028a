# SQL's speed beside PostgreSQL, DuckDB and the main job

**Decision.** `peers/sql` compares the three systems through the real port, and `bench` sends checked SQL beside the main job. A join of every meter runs in batches, `EXISTS` becomes a join, and the servers group by a measurement inside an expression. They also rank rows for `ORDER BY` with `LIMIT`, and compute arithmetic on numerics. A page of a scan yields its CPU every 150 µs. A request still serves one region.

*Busy* below is two vCPUs of a machine with a load average of 35 to 75. *Idle* is a machine with 32 AMD EPYC cores and no other work. Unless stated, the data is 26.7 million readings, and a figure is the median of three or five runs.

## Both sizes on four cores

Three comparisons ran at once on the idle machine, each on its own four cores, after all had loaded: 5798d538 at both sizes, and 35898522, which precedes [the changes below](#ranking-formulas-and-unflushed-rows). The host withheld 0.3 cores on average. Every result was equal.

`hourly` is new. A server flushes at least once an hour, so a table that is written in real time has its last day in a few files of short runs. A whole unflushed day, `live`, follows only an upload through ordinary writes.

| 26.7 million readings; median (range) of five, ms | daily | compacted | hourly | live | postgres | duckdb | daily before | live before |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Q1 last day; native 0.38 | 0.74 | 0.77 | 0.87 | 0.70 | 0.44 | 1.5 | 0.68 | 0.68 |
| Q2 daily totals; native 0.49 | 0.85 | 0.68 | 0.81 | 0.72 | 2.1 | 3.4 | 0.74 | 0.73 |
| Q3 latest reading; native 0.22 | 0.59 | 0.48 | 0.42 | 0.41 | 0.40 | 9.4 | 0.37 | 0.33 |
| Q4 feeder curve | 5.1 (4.7–6.7) | 5.4 (4.1–5.8) | 7.8 (6.2–9.8) | 8.0 (7.3–12.2) | 16 (16–27) | 15 (11–18) | 7.1 (5.5–8.9) | 11.5 (9.8–13.1) |
| Q4 seven days | 9.9 (8.9–11.9) | 8.0 (7.0–8.4) | 12 (11–13) | 13 (12–15) | 184 (110–186) | 41 (35–42) | 12 (10–13) | 15 (12–16) |
| Q5 bill | 55 (43–67) | 59 (47–70) | 82 (64–91) | 138 (114–141) | 1181 (1140–1311) | 138 (113–190) | 73 (67–94) | 172 (165–198) |
| Q6 time-of-use bill | 113 (88–117) | 112 (93–134) | 134 (123–155) | 202 (175–239) | 4557 (4133–5103) | 1872 (1754–2041) | 121 (106–132) | 384 (353–418) |
| Q7 sags | 33 (21–34) | 42 (41–57) | 55 (47–65) | 96 (88–117) | 173 (167–208) | 32 (29–39) | 18 (14–26) | 102 (93–113) |
| Q8 gaps | 47 (36–49) | 54 (48–62) | 59 (47–84) | 91 (73–106) | 587 (539–829) | 47 (38–53) | 33 (28–39) | 109 (90–137) |
| Q9 outages | 22 (21–27) | 21 (19–26) | 21 (21–24) | 22 (20–24) | 0.53 (0.51–0.66) | 3.9 (2.0–7.7) | 44 (37–48) | 45 (39–52) |
| Q10 serial number | 5.1 (3.8–7.0) | 4.3 (3.8–6.4) | 4.2 (3.9–6.1) | 4.3 (3.8–5.6) | 0.20 (0.19–0.26) | 1.4 (1.0–1.5) | 6.1 (5.7–6.8) | 6.0 (5.1–6.3) |
| Q11 system curve | 18 (15–31) | 33 (32–53) | 49 (39–56) | 79 (69–98) | 147 (138–152) | 26 (22–31) | 25 (23–28) | 143 (132–152) |
| curves by tariff | 50 (41–52) | 63 (59–77) | 88 (79–121) | 143 (134–156) | 367 (326–426) | 204 (189–241) | 56 (53–82) | 181 (166–200) |
| curves of all feeders | 111 (97–127) | 135 (115–157) | 227 (206–264) | 235 (228–284) | 258 (243–322) | 39 (35–49) | 119 (115–132) | 284 (258–298) |
| totals by feeder | 59 (52–67) | 70 (63–96) | 89 (77–125) | 159 (118–165) | 1999 (1548–2193) | 49 (45–62) | 82 (63–118) | 181 (163–226) |
| readings below a threshold | 39 (30–42) | 52 (46–64) | 70 (59–81) | 135 (119–158) | 524 (473–576) | 13 (9–18) | 70 (54–79) | 218 (203–238) |
| highest readings | 22 (16–23) | 48 (34–52) | 54 (40–63) | 102 (84–110) | 168 (115–178) | 9.5 (8.6–15) | 439 (411–461) | 774 (652–823) |
| meters by quality | 41 (39–54) | 75 (44–88) | 81 (64–91) | 106 (98–121) | 818 (766–1057) | 46 (39–67) | 49 (38–49) | 227 (191–253) |
| histogram | 29 (26–38) | 49 (45–57) | 61 (53–65) | 105 (81–131) | 213 (188–248) | 27 (21–29) | 106 (87–112) | 212 (202–229) |
| product of columns | 19 (15–25) | 37 (31–47) | 43 (41–51) | 82 (73–96) | 146 (139–160) | 9.8 (6.7–12) | 409 (332–457) | 752 (693–840) |
| silent meters | 39 (39–45) | 45 (36–52) | 29 (26–36) | 48 (43–55) | 1363 (1332–1390) | 176 (149–210) | 89 (57–95) | 80 (60–99) |
| meters without readings | 34 (32–43) | 48 (39–49) | 50 (37–58) | 47 (39–54) | 99 (96–103) | 76 (48–85) | 35 (28–40) | 64 (54–71) |
| peak days | 152 (141–182) | 193 (177–275) | 250 (232–302) | 392 (337–490) | 6914 (6003–7847) | 1450 (1382–1584) | 209 (160–245) | 461 (352–493) |
| steps | 750 (715–852) | 760 (724–785) | 714 (699–738) | 788 (702–883) | 1294 (1188–1409) | 153 (140–180) | 1167 (1026–1245) | 1248 (1128–1298) |
| rounded products | 26 (25–31) | 43 (36–56) | 48 (46–71) | 86 (83–105) | 237 (230–246) | 33 (27–38) | 560 (525–622) | 765 (699–834) |

The columns *before* are another cluster on other cores, with its own placement of regions and merges of files, and did not alternate with the rest. Q7 and Q8 on `daily` are slower after the changes, and "silent meters" and "steps" faster, by up to a factor of two and without a known cause in the code; `BenchmarkSelect/plain/sags` is unchanged. So only larger differences show a gain.

| 267 million readings; median (range) of three, ms | daily | hourly | postgres | duckdb |
| --- | --- | --- | --- | --- |
| Q1 last day | 0.92 | 1.12 | 0.51 | 3.2 |
| Q4 feeder curve | 7.8 (6.6–9.0) | 14 (12–18) | 38 (30–41) | 43 (34–46) |
| Q4 seven days | 8.8 (8.8–11.3) | 15 (11–15) | 87 (82–96) | 181 (180–189) |
| Q5 bill | 834 (571–877) | 900 (717–1027) | 12946 (11489–13486) | 799 (668–871) |
| Q7 sags | 194 (189–247) | 497 (475–549) | 1703 (1608–1730) | 173 (157–182) |
| Q8 gaps | 360 (341–362) | 539 (517–613) | 5729 (5605–5891) | 286 (239–306) |
| Q11 system curve | 173 (157–174) | 514 (478–524) | 1519 (1479–1569) | 146 (132–156) |
| highest readings | 170 (166–203) | 521 (409–534) | 1179 (1126–1358) | 21 (19–29) |
| product of columns | 148 (145–162) | 435 (421–530) | 1372 (1328–1664) | 45 (42–47) |

Loading took 412 s. Q6 had not finished at the run's timeout, and the other queries were not run at this size.

| Target | 26.7 million | 267 million |
| --- | --- | --- |
| Five times as fast as PostgreSQL | `daily`: met except for Q4 of one day, at 3.1. `hourly`: Q4, Q7 and Q11 have 2.1 to 3.1. `live`: 1.8 to 2.0. | `daily`: met except for Q4, at 4.9. `hourly`: the same three have 2.7 to 3.4. |
| Twice as fast as DuckDB | Q6: met in every state. Q5: met on `daily` and `compacted`. Q11: 1.4 at best. | Q5 has 0.96, and Q11 0.84. |

## Ranking, formulas and unflushed rows

Times of queries are on three busy cores and did not alternate. For those in ns, both builds ran at once on one core.

| Change | Gain by itself |
| --- | --- |
| A page omits a row that `LIMIT` earlier results precede, and masks its batches by that bound (f29b6dd5) | Highest readings: 400 to 49 ms |
| Sums, products and roundings of numerics are further columns of a batch (f29b6dd5) | Product: 362 to 51 ms. Rounded products: 563 to 70. |
| Rows of a memtable or a row block reach the reducer 32 at a time; short texts and filters are gathered too (ac7259d6) | Unflushed: 267 to 200 ns a row. **A row that arrives alone costs 15 ns more,** and a projected run of four 8%. |
| The groups of a cell's last numbers are remembered (ac7259d6) | Histogram: 166 to 50 ms |
| A load curve's batch is added to one sum for each time (ac7259d6) | From 29% of Q11's profile to 6% |
| A skip scan's batch ends by a number instead of a search (7500a256) | A day in one file, or in three: 17 to 20% |
| A sliding frame keeps the folds of its suffixes (dbf3f56e) | 500 preceding rows of a million: `max` 17 to 0.8 s, `avg` 19 to 3.7 |
| A correlated subquery's results are reused (dbf3f56e) | 100,000 rows with 633 arguments: 29 to 0.6 s |
| A sort compares 64-bit prefixes (6002b41f) | A million numerics: 1,140 to 600–760 ms |
| A numeric becomes a double without text (b06a9fc5) | Their median, with the prefixes: 2.3–3.1 to 0.9–1.2 s |

Sending the sort's bound with each page would also serve any join, but the first pages of 32 regions have none. Ranking within the page needs no state. It applies below a join if the key ranges decide each match.

Two mistakes were on main for minutes. The sums for each time were also used for groups by meter and day, which doubled their time (dc42ec18). A formula's constant was evaluated although a `CASE` guarded it (90f82463).

**What stands in the way** (busy profiles):

- A meter costs 2 to 3 µs in each file that has its day. Of Q11 on `daily`, entering blocks and seeking take 27%, the keys 20%, decoding 10% and the sums 7%. A batch of many meters would save at most the keys, and nothing on `hourly`, whose files alternate within each meter.
- An unflushed row costs 130 ns, against 10 to 20 in a block. The memtable's cursor takes two fifths, mostly in cache misses, and parsing the digits of the key and the value a quarter. Flushing for a query would not help in real time: runs of four rows in files cost 150 ns.
- Q4 runs three steps in turn: 1.6 ms for the meters of one region, up to 2 ms in the gateway, and 4 µs for each meter's seek.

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

At first, ten times the data had not loaded after 385 s on the idle machine: an import of 19 million rows took 11 to 15 s beside PostgreSQL's load. Ten times the meters with only one day, 19.1 million readings, gave this (busy, before the yield; tests shared the cores during the last rows):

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

Rows that reach the gateway cost about 400 ns each on both sides together, as in PostgreSQL and 20 times as much as in DuckDB.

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
