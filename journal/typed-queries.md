# Schemas, and the servers' part of a query

## Problem

A question about many meters cost a scan of all history, about 450 ns a stored row, and `aggregate` had one column, no predicate and no time bound. The goal: a monthly bill, a time-of-use bill and a load curve twice as fast as DuckDB, which needs about 5 ns a row.

## Decisions

- **The schema is a table attribute.** Snapshots, undrop, backups and restores to an instant already keep attributes, and `replicate` polls it with the erasure deadline. A field of `Schema` would have made each change wait for every region, although no region reads it.
- **A request carries its schema**, which a server parses once and compares with the table's. A gateway can therefore cache it, and learns of a change from the refusal.
- **The client derives ranges from the predicate.** The rule on key order then exists once, in `takeBounds`. Bounds come from a binary search with the type's own comparison, which needs no cases for fractions, negative numbers or overflow. A filter on a vector uses the same search.
- **One evaluator.** An Aggregate request keeps its wire format for release 0.5.0, and compiles to three more columns of the same reducer.
- **A row that vectors cannot decide takes the row path**, in key order. Errors and scales thus have one implementation.
- **A scan by key time** asks the skip scan for one row of each prefix, and then uses MultiScan. It needs no second kind of page.
- A file without the selected times is not opened, but may hold the tombstone of a key that does not fit. Such a key is therefore read again with all files before it is an error.
- Parquet fixes a decimal's scale first, so an export has the servers measure it. Text would keep `0.25` apart from `0.250`, but no reader would see a number.

## Measurements

All are CPU time on shared cores at a load of 45 to 140, where equal runs differ by up to 80%. `BenchmarkSelect` is in `storage/merge`, and includes the merge.

| ns a row in range | First version, e51be06c | Final, three runs | Final, 1% uncompacted corrections |
| --- | --- | --- | --- |
| Bill, 8 of 14 days | 6.9 | 4.8 to 5.0 | 19 to 23 |
| Time-of-use bill | 390 | 9.4 to 15 | 29 to 37 |
| Daily totals | 15 | 7.7 to 10 | 15 to 25 |
| Load curve of one day | 53 | 27 to 50 | 51 to 75 |

| Change | Gain |
| --- | --- |
| A dictionary for texts that a block stores as numbers. I had assumed that `quality` has string codes; every row was an exception. | Time of use 390 to 10, by quality 162 to 11 |
| The calendar once for each interval, such as a local hour, besides the window of repeated times | With pooled groups and the next row: daily totals of irregular times 145 to 54 |
| `Value` of 32 bytes instead of 40, which stays in registers | All rows projected 122 to 97; nothing for the load curve |
| Decoding a range once for all its patches; sums unrolled | Within the noise |
| One span for each row, without a search, in a load curve | 44 to 33 in single runs |

One day of each meter takes 47 to 51 ns a row with two weeks stored, and 30 to 45 with two years in monthly files (`BenchmarkSelectOneDay`). About half is the merge's seek and the header of each block.

26.8 million readings on five servers and three cores, through `regiondb sql`, five runs alternating with DuckDB on the source Parquet file. Every result was equal. An empty query costs the servers 11 to 19 ms and the command 48 to 64.

| CPU ms | Servers | Command | DuckDB |
| --- | --- | --- | --- |
| Bill | 119 to 147; 279 cold | 96 to 126 | 399 to 495 |
| Time-of-use bill | 201 to 331 | 109 to 180 | 2,602 to 3,246 |
| Worst sags of a day | 95 to 182 | 82 to 127 | 199 to 293 |
| Load curve | 88 to 164 | 49 to 72 | 171 to 258 |

That was before the last row of the changes. A later series, on cores three times as contended, had 138 to 161 against 156 to 221 for the load curve. So only the time-of-use bill is clearly twice as fast; the bill is about that, and the load curve is not. At 5cc41b44 it took 118 to 139 against 162 to 239, of which three fifths are the merge's seeks and block headers.

## What it costs

The general evaluator is slower at daily totals than the special one that it replaced (c7700c5d): 8 to 13 ns a row against 9 for plain integers, 16 to 20 against 14 to 16 with corrections, and 57 to 60 against 35 to 42 for irregular times, whose runs it checks one by one. Its first version took two to three times as long, and eight for irregular times.

It also halved the capacity for counts of 5,000 rows in row blocks, which none of these benchmarks showed: each row paid for the filter and the search of its group. A row that extends the last group of a count or an aggregate now skips both. `BenchmarkRowPath`, three alternating runs: counts 36 to 54 ns a row before and 12 to 15 after, totals by prefix 86 to 134 and 46 to 79, by day 144 to 192 and 82 to 121.

Half of the cost of a correction, about 1.5 µs, was in the merge, and the rest in the row path and the start of a new batch. Since the merge writes corrected numbers into the vectors, the last column of the first table is 10 to 12, 12 to 16, 9 and 48 to 60.

## Checks

`TestSelectEqualsModel` passed 200 seeds. The time functions gave PostgreSQL 15's result in 2 million comparisons in eight zones, including skipped and repeated midnights.
