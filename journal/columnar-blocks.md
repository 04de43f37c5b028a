# Columnar blocks and key runs

[Later work](speed-of-columnar-blocks.md) changed the headers, the ends of blocks, and rows with column tombstones.

## Problem

Version 3 of the sorted file stored 2.3 to 8.5 times the entropy of meter readings, and kept 1.4 bytes in memory for each stored row. Years of readings fitted neither the disk nor the memory of a server. A prototype had shown that a columnar block comes within 8% of the floor, but it validated nothing and had no index.

## Method

`go test ./internal/storage/sstable -run xx -bench 'File$|Backlog'` writes the [shapes](../internal/testing/rowsets/shapes.go) in both versions. The writer's version 3 gave the same bytes as release 0.5.0 on the stored sample. Sizes are exact. Times are CPU time, the best of 5 to 12 short runs on a machine with a load of 60 to 130 on 32 cores. Identical code differed by up to a third, so only factors mean anything. Cached reads of version 3 are of decoded blocks, its best case, which holds for an eighth of the cache.

## Result

Each cell has version 3, then version 4.

| Rows | Stored bytes a row | Resident bytes a row |
| --- | --- | --- |
| Benchmark, ingested (floor 7.52) | 19.8; 7.99 | 1.40; 0.02 |
| Benchmark, written live (floor 10.75) | 24.7; 11.4 | 1.40; 0.03 |
| The same with 1% corrections, or with status rows | 25; 11.6 | 1.40; 0.03 |
| The same with 5% absent readings | 24.9; 11.6 | 1.40; 0.14 |
| The same with ISO 8601 or binary times in the keys | 25.4; 11.4 | 1.4; 0.03 |
| The same with key times that are off by up to a minute | 26.6; 13.7 | 1.40; 1.15 |
| 96 readings of each meter | 25.1; 12.7 | 1.46; 0.04 |
| The same with 32-digit hexadecimal meter ids | 29.3; 13.4 | 1.84; 0.36 |
| One column | 6.3; 1.16 | 1.22; 0.01 |
| London's households, decimal text (floor under 0.95) | 8.15; 1.26 | 1.20; 0.01 |
| Sceaux, seven decimal columns | 28.1; 4.69 | 2.20; 0.01 |
| JSON, in row blocks | 24.9; 23.7 | 1.41; 0.27 |
| Random keys, in row blocks | 47; 47 | 1.39; 1.45 |

The two real data sets were measured only after the encoder was written.

| ns | Benchmark, live | 5% absent | 96 readings | Decimal text |
| --- | --- | --- | --- | --- |
| Get, cached | 2,140; 2,230 | 1,990; 3,120 | 1,770; 4,610 | 1,730; 1,190 |
| Get, from the file in memory | 4,180; 3,320 | 4,940; 4,040 | 4,380; 3,730 | 5,240; 1,660 |
| Scan of 96 rows, cached, a row | 71; 105 | 68; 146 | 73; 151 | 57; 103 |
| Long scan, from the file, a row | 107; 39 | 96; 68 | 104; 41 | 50; 35 |
| Write a row | 370; 364 | 363; 364 | 304; 339 | 191; 76 |
| Compact a row | 327; 344 | 329; 379 | 315; 462 | 238; 189 |
| The same with copied blocks | 13 | 32 | 18 | 4 |

The best of 150 runs of 3,000 cached gets is steadier: 1,730 and 1,810 ns live, 1,660 and 2,310 with absent readings, 1,500 and 2,460 with 96 readings, and 1,430 and 1,180 for decimal text. A block with several series or with gaps thus misses the target of 2 µs: a get sums up to 31 differences in half of the columns, or searches runs twice. Summing them without a buffer gained 7%. Reusing the run that the search found gained nothing.

On an idle machine, three runs of `5d9dcfb0` gave these ranges, again for version 3 and then version 4. Version 3 is cached decoded, as an eighth of the cache can be.

| ns | Benchmark, live | Decimal text |
| --- | --- | --- |
| Get, cached | 1,180 to 1,210; 1,960 to 3,200 | 1,160 to 1,790; 1,960 to 2,200 |
| Latest row, cached | 1,880 to 2,240; 2,790 to 4,330 | 1,740 to 2,410; 2,540 to 3,250 |
| Scan of 96 rows, cached, a row | 54 to 66; 116 to 140 | 31 to 40; 103 to 152 |
| Long scan, cached, a row | 29 to 31; 48 to 71 | 10 to 12; 44 to 57 |
| Get, from the file | 4,310 to 5,950; 3,700 to 4,430 | 6,620 to 8,120; 2,320 to 2,540 |
| Long scan, from the file, a row | 99 to 117; 49 to 61 | 67 to 94; 49 to 57 |
| Write a row | 305 to 411; 252 to 280 | 172 to 194; 132 to 157 |
| Compact a row | 533 to 613; 449 to 512 | 329 to 409; 250 to 460 |
| The same with copied blocks | 14 to 17 | 6 to 7 |

Random keys took about the same time in both versions. JSON, which stays in row blocks, took 236 to 314 and 295 to 435 ns to write, and 475 to 547 and 462 to 742 to compact: about 40% longer in two of the three runs, against a limit of 10%. Three later runs on the busy machine gave between 26% less and 11% more, so that may have been noise.

## What each part of the encoder gains

Bytes a row with one part removed:

| Without | Ingested | Live | 5% absent | Status rows | 96 readings | Decimal register |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 7.98 | 11.42 | 11.63 | 11.54 | 12.74 | 1.40 |
| Patches | 9.35 | 12.91 | 12.74 | 16.70 | 18.37 | 1.67 |
| Patches below the base | 7.98 | 11.45 | 11.67 | 11.86 | 15.65 | 1.40 |
| Differences | 7.98 | 11.42 | 11.66 | 11.66 | 15.94 | 1.92 |
| A slope over the key's suffix | 7.98 | 11.42 | 12.52 | 11.57 | 13.01 | 1.40 |
| Least squares after the median slope | 8.12 | 11.60 | 11.79 | 11.71 | 12.79 | 1.40 |
| Ending a block with a long series | 8.01 | 11.43 | 11.64 | 11.54 | 12.82 | 1.40 |

Unlike the prototype, every vector has an element for each row, so no read needs a rank, and one vector of codes serves absent values, exceptions and dictionaries. Versions are not columns: the row block keeps such rows. The slope over the suffix replaces the prototype's rule that a key holds Unix seconds. A sample of 12 elements selects which models are planned in full, which keeps a write at the cost of a row block.

## Where the smaller block lost

The first rule was size alone, and that was wrong three times. Each loser is on main before the commit that removes it.

| Rows | Size as columnar | Cost | Columnar in; row blocks since |
| --- | --- | --- | --- |
| 32 flushes with 1 to 4 readings of each meter | 18 against 28 | Cached gets 1.5 to 2.9 times as long, scans 2.9 times | 91cc27f9; 4104b286 |
| 32 flushes with a day of some meters | 12.7 against 25 | The latest row 3.1 times as long, scans 2.8 times | a8c2fffb; 0f0bd764 |
| 5 of 24 columns; 10% row tombstones | 21 against 54; 12.4 against 24 | Writes 3.6 times as long; cached scans 4.4 times | 608eb9a2; d8e25eba |

Entering a columnar block costs about a microsecond, which a merge of 32 files pays 32 times. Those files are small and soon compacted, so their size hardly matters. A block is now columnar only if its keys are series with even steps, its rows are alike, and it saves a fifth. Strings count one and a half times, which keeps blobs in row blocks.

An attempt that loses is encoded, decoded and written again. That took 6% to 11% of a compaction of irregular keys. It takes 2% to 3.5% since an attempt after a loss is small, and ends at 32 rows if their keys rule it out.

The transposed row block stays. Without it, small flushes take 57 bytes a row instead of 28, three versions 174 instead of 79, random keys 69 instead of 47, and JSON 41 instead of 24.

## The index

A partition of regular keys stores them as runs, in the block's own encoding. That is an exact filter and the index at once, also for row blocks.

- With 5% absent readings, partitions of 1,024 runs took 0.196 bytes a row. Ending them at 256 runs gave 0.175, and storing a run's first tick less its first index 0.141.
- A small file keeps its Bloom filter, because 32 probes of runs would take several microseconds. I first dropped it by the length of the runs, which a file of daily uploads also meets although every such file spans all meters. The length of the series decides now.
- A minimum size for dropping it made a file of 1,000 rows twice as large as one of 10,000.
- The filter can be most of a small file, so `EstimateSize` now counts it. Without that, a range tombstone seemed to hide too little to be compacted.
- Partitions are still pinned when a region opens, up to half of the cache, and beyond that cached on demand. At 0.01 to 0.03 bytes a row, loading them lazily would save a server 15 to 45 MB for 1.5 billion rows, and cost a second read.
- Each block's timestamp bounds take two bytes, relative to its partition's.

## Not built

- Decimal text with a unit or padding, such as `" 1.966 "`, goes to a dictionary: 2.8 bytes on London. The importer trims such values.
- Entropy coding would bring London from 1.26 towards 0.95, but one row could not be read alone.
- Values above 8 bytes that hold several integers stay in transposed row blocks.
- `Block.Reset` checks only what makes reads safe, so that a get does not pay for every row. `Block.Validate` checks the rest, and runs for files from a backup.
