# The speed of reads from columnar files

**Decision.** A scan page has *series*: packed numbers, which the Go client formats. A reducer gets corrections inside a block's vectors, and can seek. A cursor decodes only a key until it supplies a row. A get excludes a file from one cache line.

## Problem

[Columnar blocks](columnar-blocks.md) met their sizes, but [their reads](runs-and-patches.md) missed every target, and lost to the decoded blocks of release 0.5.0 on decimal text and on a meter's newest row.

## Method

`BenchmarkReadings`, `BenchmarkWindows` and `BenchmarkOneDay` in `merge`; `BenchmarkFile`, `BenchmarkBacklog` and `BenchmarkManyRegions` in `sstable`. A figure is CPU time on one core of a busy machine: the lowest of 6 to 15 runs of 10 to 50 ms. A range covers two or three alternations with cd21a5b4. **Equal code differed by up to 1.7 times,** so only larger differences, or those of every alternation, mean anything.

## Series

| ns of server CPU a row | Transposed sections | Series | Bytes a row |
| --- | --- | --- | --- |
| Eight integers | 34 to 35 | 23 to 25; with stored blocks 3.3 to 3.4 | 25; 17; as stored |
| The same, 1% corrected | 40 to 43 | **30 to 49** | 19 to 20 |
| Ten files of 96 readings a meter | 63 to 68 | **42 to 64** | |
| Decimal text, 1% corrected | 64 to 65 | 10 to 16 | 8 |

The target is 25, so the bold cells miss it. Whole runs of half a second on an idle machine, before stored blocks, were slower than these minima: 30 to 39 ns for integers, 37 to 40 with corrections and 14 to 16 for decimal text, and 2.0 to 2.9 µs for the newest row. With corrections, decoding takes a quarter, packing a quarter, and entering blocks and passing patches the rest. A client takes 60 ns to unpack a row of integers into cells and 40 for decimal text, about as much as a transposed page had cost it; that was not measured side by side. Loopback now gets series too, in place of 104 bytes a row. At 400 scans a second of the main job's shape with TLS, three servers took 1.00 cores with 0.5.0, 0.91 before and 0.71 after, and the p99 was 35, 19 and 13 ms, in one run each.

| Option | Result |
| --- | --- |
| The stored block as it is, 2.3 ns in the prototype | Chosen where the page has every cell of a block in one run, as for old history. With 1% of corrections, or a newer row after each meter as in the main job, hardly a block is one run. |
| A slice of each vector's bits under its stored header | Not built. The base is the lowest value of the block, which may be that of a deleted row, and the slope and width depend on all rows. |
| **Decoding, and packing the returned rows again** | Chosen for the other runs. `TestPageDoesNotDependOnValuesThatItOmits` compares the bytes. It replaces the sections that were written from vectors (last in c7700c5d), so a client of 0.5.0 gets records transposed as by 0.5.0. |

Series alone gave 32 ns with corrections. A function for each width, in which shifts are constants, and ticks as an arithmetic progression gave 29, and took the aggregate from 13.7 to 9.7. One loop for all kinds of values made plain records of integers slower, 57 against 35, so those are again stored by column. Plain records of decimal text still take 32 to 37 ns, against 10 to 12 for a copy from a decoded block; only old clients and scans of under 8 rows get them.

## Corrections

A patch that divides a run costs about 800 ns, most of it to start the reducer twice. A newer row that only replaces numbers is now written into the vectors, and the run continues. That applies to one newer file at a time, not to the memtable, and to blocks without expired or irregular rows.

| Aggregate, ns a row | Divided runs | Corrections |
| --- | --- | --- |
| Eight integers, 1% corrected | 24 to 25 | 10 to 16 |
| Decimal text, 1% corrected | 20 to 22 | 10 to 11 |
| 10% corrected | 105 to 106 | 22 to 30 |

The first column is of the evaluator that SQL shares; the previous one took 13 and 9. The target of 9 is about met for decimal text, and missed otherwise. Rows of 32 small files (175 ns) and of the memtable (200) still go to the reducer one by one.

## Gets and the newest row

| Change | Gain by itself |
| --- | --- |
| A seek enters a columnar block without decoding a row, and a page of one row decodes no vector | Newest row: 2.6 to 1.9 µs |
| Metadata inside the reader, prefetched index, one pointer less in the cache's lookup | With nothing in the processor's cache, gets 4.6–5.9 to 4.4–4.7 µs, and the newest row 6.4–7.1 to 4.9–5.3 |
| Prefetching the whole block, in place of touching each vector | Within the noise; it is less code |
| The row's index from the partition's runs | One search less, 7% of a get's profile |
| Bounds from the partition's runs | Newest row among 32 files of one day's uploads: 65 to 20 µs |
| A varint decoder without branches | None, or a loss: each number waits for the length of the previous one. Not committed |

A cached get takes 1.5 µs on long series, 1.1 on decimal text, and 2.0 to 2.5 with 96 readings a meter, against 1.7 to 1.9 from a decoded row block. The newest row takes as long in both versions. JSON is written and compacted as fast in version 4 as in 3 (201 against 205 ns, and 281 against 287), so the 40% of an earlier run was noise.

A file records the lowest and highest number that ends its keys. That excludes the other windows from a get without a search. A status row merged 88 files only because the benchmark had ingested it into each, where a flush would have [completed](get-filters.md) it. A bulk import that repeats a row in every window still leaves that cost until the row is next written and flushed. Stopping at files whose columns are all overwritten was not built: a real status row has other columns than the readings.

## Seeks and windows

One day of every meter costs 1.7 µs a meter with two weeks stored, and 1.7 with two years in 24 files. The same range of numbers excludes the other files, whatever the length of a meter's id. The older summary of suffixes needs ids of one length, and would have moved every file's bound at each meter.

A scan of 84 uncached windows read each byte 3.0 to 3.4 times. Each page opened all files once it had opened eight, and each file read ahead as if it supplied the whole page. Now a page opens all files only if the first eight have not filled their share of it, a file reads its share, and the blocks that remain go to the cache for the next page: 1.0 times. With files in memory that saves no CPU time, because the copy into the cache costs what the repeated read did. Memory is in [B106](bug-B106-reads-of-many-files-exceed-memory.md).

## Wrong guesses

- Inlined into a function that indexes a table with its result, the search for extremes compiled to branches, and a page took three times as long.
- The first test of corrections passed without reaching them: its regular values were smaller as row blocks. Nine surviving mutants showed that.
- A page that its layout had filled got a series of no rows, and panicked. Seed 35 of the region's `TestSeriesMatchModel` found that; `TestRunEndsAPageOfAnySize` has the case.
- A reducer decodes beyond the end of its run, and so would have missed a later correction.
