# The speed of reads from columnar files

**Decision.** A scan page has *series*: packed numbers, which the Go client formats. A reducer or a page gets corrections inside a block's vectors. A reducer gathers single rows into vectors, and can seek. A cursor decodes only a key until it supplies a row. A get excludes a file from one cache line.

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

The first column is of the evaluator that SQL shares; the previous one took 13 and 9. The target of 9 is about met for decimal text, and missed otherwise. Rows of 32 small files took 175 ns and those of the memtable 200, before they were [gathered](#recent-rows-and-corrections-in-pages).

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

## Recent rows, and corrections in pages

Minima were too noisy for these changes: equal code differed by 1.8 times. So both versions ran **at the same time on one core**, where they meet the same neighbors. A figure is the ratio of the medians of five runs of 150 ms, 131a9fab over ab3b0656. Repetitions differed by up to 0.2, and mostly by under 0.1. [The targets](targets-of-sorted-file-4.md) have absolute figures.

| Ratio of CPU time | Aggregate | Count | Remote scan | Plain scan | Remote, 96 rows |
| --- | --- | --- | --- | --- | --- |
| Integers, 1% corrected | 0.89 | 0.77 | 0.74 | 0.95 | 0.78 |
| The same, not cached | 0.96 | 0.84 | 0.75 | 0.91 | 0.84 |
| Decimal text, 1% corrected | 0.92 | 0.86 | 0.62 | 0.91 | 0.95 |
| Ten files of 96 readings a meter | 0.92 | 0.87 | 0.82 | 0.98 | 0.85 |
| 32 files of 4 readings | 0.80; with a schema 0.51 | 0.85 | 0.87 | 0.77 | 0.93 |
| 32 files of 1 reading | 0.94 | **1.08** | 1.04 | **1.08** | 1.03 |
| Unflushed | 0.62; with a schema 0.43 | 0.65 | 0.88 | 0.77 | 0.89 |

The gains of single changes below are from minima or profiles, and so are rough.

| Change | Gain by itself |
| --- | --- |
| A key that continues a series has only its digits decoded, and cells are located once for each layout | With a schema, 530 to 300 ns a row. None without one, which had a shortcut; this replaces it. |
| Such rows are gathered into a batch if their cells are numbers | Unflushed, 330 to 200. A sum of doubles is not gathered, because it would be rounded differently. |
| Gathering precedes the reducer's other checks | 32 files of 4 readings: 234 to 187 |
| The memtable's cursor steps to a sibling leaf, and prefetches 12 rows ahead | Unflushed scan: 195 to 147 |
| A short run is measured in the sort keys that a cursor has read | Scan of 32 files of 4 readings: 94 to 68. With one reading a file, the attempts are a loss. |
| A page gets a correction that replaces every selected cell within its run | Remote: 72 to 57 for integers, 26 to 17 for decimal text |
| A block keeps the names and the plan of the previous one, parses headers in registers, and decodes equal codes once | Cached gets 0.89 to 0.94, together with the next row; a scan with 1% of column tombstones 0.78 |
| The search of runs has no branch on a number's order | Gets: 0.95 |

**The tree had made scans of unflushed rows slower.** Each leaf was searched from the root, and with many keys of one meter the digests tie, so that search read rows. It took 19% of a server's profile. For scans of 10,000 such rows on four real servers, six runs each in three alternations took 225 to 316 ns of server CPU a row with the skiplist (cd21a5b4), 295 to 314 with the tree, and 216 to 250 with the cursor.

An aggregate's profile is now flat: no function has 7%. Of a remote scan of integers, decoding takes 32%, finding the extremes 19% and packing 18%. Vector instructions would shorten all three, but Go has them only in assembly. An unflushed row spends a quarter of its time on the page walks of its prefetch, and two fifths in the reducer.

## Wrong guesses

- Inlined into a function that indexes a table with its result, the search for extremes compiled to branches, and a page took three times as long.
- The first test of corrections passed without reaching them: its regular values were smaller as row blocks. Nine surviving mutants showed that.
- A page that its layout had filled got a series of no rows, and panicked. Seed 35 of the region's `TestSeriesMatchModel` found that; `TestRunEndsAPageOfAnySize` has the case.
- A reducer decodes beyond the end of its run, and so would have missed a later correction.
- Comparing arrays of four bucket ids made the search for a group's end twice as slow. Eight XORs do not.
- A sixth of the "uncached" aggregate was the cache's copy of blocks that the benchmark repeats. `first aggregate` reads each block once.
- Six new mutants survived at first. One fuzzed plan with a skip scan ended at an invalid row before its boundary, and no test had two layouts in one scan, or stopped a writer within a split.
