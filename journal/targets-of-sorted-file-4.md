# The targets of sorted file 4 and time windows

The sizes, the writes, remote scans, seven years and the uploads meet their targets. The aggregate of integers misses its target by a third, and some gets by a tenth. Gets with few column tombstones, and some writes, are over 10% slower than in release 0.5.0. Other gets meet that limit on an Intel machine, and were not measured again on the AMD one. [The last changes](speed-of-columnar-blocks.md) say what stands in the way.

## Method

Sizes are exact. Times are the engine's CPU time, from `BenchmarkReadings` in `merge`, and `BenchmarkFile` and `BenchmarkBacklog` in `sstable`. An idle AMD EPYC machine ran 5aec11a5 and release 0.5.0 alternately, three times for 600 ms, eight benchmarks at once. Each time is the median, with the range. Uncached files are in memory, so their figures omit the system call.

## Targets

| Measure | Target | Measured | |
| --- | --- | --- | --- |
| Bytes a row: ingested; written live | 9; 12.5 | 8.04; 11.48 | Met |
| London's readings as decimal text, by `import --bulk` | 1.6 | 1.27 | Met |
| Resident bytes a row, regular keys | 0.15 | 0.02 to 0.04; 0.14 with 5% absent | Met |
| Cached aggregate with 1% corrected, ns a row: integers | 9 | 12.2 (12.0–12.9) | **Missed** |
| The same: decimal text | 9 | 9.5 (8.4–13.9); in three more runs 8.5 (7.9–12.0) | **Not shown**: met in three of six runs |
| Integers from disk: read once; if the cache admits the blocks | 20 | 16.1 (15.4–17.4); 21.1 (19.5–23.7) | Met; **missed** |
| Scan for a remote client with 1% corrected, ns a row: integers; decimal text | 25 | 18.9 (18.1–19.0); 5.6 (5.4–8.5) | Met |
| The same for integers from disk | 25 | 28.1 (27.8–28.6) | **Missed** |
| Cached get, µs: decimal text; long series | 2 | 1.3 (1.3–1.5); 1.9 (1.7–2.2) | Met; met in two of three runs |
| The same with 5% absent; with 96 readings a meter | 2 | 2.1 (2.0–2.1); 2.2 (2.0–2.3) | **Missed** |
| Writes of a row under a TTL of five years | 12 | [8.1 to 8.6](time-windows.md#result), in a model | Met |
| The same with deletions and a deadline of 90 days | 40 | 26 to 27 | Met |
| A time range that matches nothing | No data block | `TestTimeRangeReadsOnlyWhatCanSupplyOrHideACell` | Met |
| Irregular rows, and 32 unmerged files | At most 10% worse than 0.5.0 | [Below](#against-release-050) | Sizes met; times **partly missed** |
| Seven years: calm read p99; longest read at the crash; memory | 1.5 ms; 60 ms; the budget's margin | [1.01; 13; 994 of 1,024 MiB](time-windows.md#seven-years-on-real-servers), 89 files a region | Met, one run |
| The log's cap, slots, descriptors, scheduler and journal directory | Follow the machine | [Built](time-windows.md#the-scheduler) | Met |
| Snapshots | No quota of the metastore | [1 GiB of manifests](time-windows.md#snapshots-of-the-three-targets): 2 to 15 snapshots of seven years, beside the bases | **Missed**, but each target fits |
| Erasure | A week, or the table's deadline | Built | Met |
| A soak through many windows | Disk, files and p99 level off | [They do](time-windows.md#a-soak) | Met |
| Versions 1 to 3, fuzzers, and both codecs in the model and the simulation | | [Reviewed](review-of-0.6.0-storage.md) | Met |
| Batched rows a second on a server: beside reads; alone | 13,300; 133,000 | [Both held](time-windows.md#uploads) | Met, one run each |
| Sizing for three targets | From measured costs | [Derived](time-windows.md#sizing) | Met |

The lines from seven years on are from earlier commits. Imports are [not cut by window](time-windows.md#seven-years-on-real-servers). These inputs have no target, and their times are the lowest of a busy Intel machine at fbcaef70:

| ns a row | Aggregate | With a schema | Remote scan |
| --- | --- | --- | --- |
| Ten files of 96 readings a meter | 25 | | 50 |
| 24 to 32 files of 4 readings | 135 | 206 | 123 |
| Unflushed | 121 | 109 | 153 |
| One scan of 96 rows | | | 70; as plain records 82 |

## Against release 0.5.0

Each figure is the ratio of the medians. Cached blocks of 0.5.0 are decoded, which is its best state, and holds for an eighth of its cache. Bold figures exceed the limit, which is 1.1, or 1.0 for reads of 32 files. An asterisk marks those whose ranges do not overlap: equal code differed by up to 1.7 times here too. Only clients of earlier releases get long scans as plain records.

| Rows | Size | Write | Compact | Get | Newest row | Plain scan: 96 rows; long | Remote scan: 96 rows; long |
| --- | --- | --- | --- | --- | --- | --- | --- |
| JSON | 0.95 | 0.91 | 0.93 | **1.16** | 0.82 | 0.81; 0.84 | 0.90; 0.87 |
| Random blobs | 0.99 | 1.05 | 0.95 | 1.06 | 0.89 | 0.83; 0.90 | 0.81; 0.90 |
| Random keys | 1.00 | **1.45**\* | **1.34** | **1.21** | **1.14**\* | 0.88; 0.90 | 0.89; 0.86 |
| Wide rows | 1.00 | 0.75 | 1.02 | 1.05 | 0.96 | 1.04; 1.02 | 1.06; 1.03 |
| Three versions | 0.98 | 1.03 | 1.05 | 0.92 | 1.02 | **1.12**\*; 1.06 | 1.03; 1.02 |
| 10% row tombstones | 0.95 | 1.01 | 1.06 | 0.94 | 0.87 | 0.83; 0.87 | 0.82; 0.88 |
| 1% column tombstones | 0.46 | **1.14**\* | 1.10 | **1.57**\* | **1.29**\* | 0.98; 0.71 | 0.38; 0.14 |
| 32 files with a few readings of each meter | 1.00 | | 0.92 | **1.26** | 0.98 | 0.99; **1.01** | 0.98; 0.95 |
| 32 files with a day of some meters | 1.00 | | **1.23**\* | **1.35**\* | 0.82 | 0.68; 0.81 | 0.73; 0.97 |
| Eight integers, which have no limit | 0.47 | 1.08 | 1.18 | 1.63 | 1.19 | 1.25; 1.34 | 0.39; 0.04 |
| Decimal text, which has none | 0.16 | 0.61 | 0.92 | 1.14 | 0.98 | 1.78; 4.42 | 0.34; 0.02 |

Writes of random keys took 431 ns in these three runs, but 276 to 286 in three runs beside fewer other benchmarks, against 249 to 300 for 0.5.0. On the Intel machine, with both releases at once on one core, those writes took 1.04 to 1.15 times as long, and the lowest times of gets were 0.95 to 1.2 times those of 0.5.0 for random keys and for 32 files.

### Gets after their last changes

[Five later changes](speed-of-columnar-blocks.md#gets-in-row-blocks) shortened gets. These ratios to 0.5.0 are from the Intel machine only, by that entry's method. A range has two runs. Wide rows and row tombstones were not measured again.

| Rows | Before | After |
| --- | --- | --- |
| 32 files with a few readings of each meter | **1.05–1.07** | 0.91 |
| 32 files with a day of some meters | **1.08–1.09** | 0.94–0.95 |
| The same with a cache of 12 MiB | | 0.99; **1.06** in a shorter run |
| JSON | 0.99 | 0.93 |
| Random blobs | 0.97 | 0.91 |
| Random keys | 1.00–1.01 | 0.92 |
| Three versions | 1.00 | 0.98 |
| 1% column tombstones, which are columnar blocks | **1.44** | **1.45** |

### Before the last changes

The same benchmark ran on both releases [at the same time on one core](read-speed.md#recent-rows-and-corrections-in-pages). Each figure is the ratio of CPU time, and a range has repetitions. Cached blocks of 0.5.0 are decoded, which is its best state. Scans return plain records. The long scans of the last three lines, and the short one with column tombstones, ran alternately instead: a long scan yields a shared core, and then takes 1.4 times the CPU of 0.5.0 with a few readings in each file, up to 1.2 with uploads, and 2.5 with column tombstones.

| Rows | Size | Write | Compact | Get | Newest row | Scan of 96 rows | Long scan |
| --- | --- | --- | --- | --- | --- | --- | --- |
| JSON | 0.95 | 1.02 to 1.07 | 1.06 to 1.08 | 0.84 | 0.95 | 0.94 | 0.90 |
| Random blobs | 0.99 | 1.05 | 1.04 | 0.83 | 1.00 | 0.79 | 0.89 |
| Random keys | 1.00 | 1.08 to **1.12** | 1.05 to **1.14** | 0.93 to 0.99 | 0.91 | 0.80 to 0.89 | 0.77 to 0.96 |
| Wide rows | 1.00 | 1.00 | 1.00 | 1.03 | | 1.01 | 1.02 |
| Three versions | 0.98 | 1.03 | 1.02 | 1.03 | | 1.06 | 1.01 |
| 10% row tombstones | 0.95 | 1.04 | **1.24** | 1.04 | 0.85 | 0.96 | 0.80 |
| 1% column tombstones | 0.51 | **1.38 to 1.45** | **1.25** | **1.44 to 1.66** | | **2.1** | **2.1** |
| 32 files with a few readings of each meter | | | **1.15** | 0.91 to **1.08** | **1.09 to 1.18** | 0.89 to 0.93 | 0.99 to **1.04** |
| 32 files with a day of some meters | | | **1.16** | **1.10 to 1.23** | 0.60 to 0.72 | 0.70 to 0.80 | 0.91 to 0.96 |

- **Compactions** of row tombstones and of the 32 files now write columnar blocks, of half the size.
- **Few column tombstones** leave a block columnar, with that codec's costs. Without any tombstone, eight integers take 1.4 times as long to get, and 1.6 and 2.1 times to scan as plain records. Above 3% of such rows it is a row block. A limit of 0.4% (d5d80f89, removed in 2b57e204) gave gets 0.85 to 1.01, but writes still 1.15 to 1.22 and scans on a shared core 1.3 to 1.5, at 0.94 of the size instead of 0.51.
- **Random keys** pay for the range of suffixes, and for the attempts at a columnar block.
- **A get among uploads** searches a partition's runs, which takes 0.3 µs longer than its separators, and copies its row. The same runs save the newest row 13 µs, so they stay.
- **The newest row among 32 files** prefetches each file's fields, which pays only when they are not in the processor's cache. They were a tenth of its profile before they were shortened.

### What each change gained

Ratios to 0.5.0, from builds that ran at the same time on one core. Repetitions differ by about 0.05.

| Change | Gain |
| --- | --- |
| A flush judges the length of its series by the partition too. Small attempts had kept winning, so 19% of a flush of uploads was columnar. | Get among uploads 1.48 to 1.33 |
| A scan [copies blocks](bug-B106-reads-of-many-files-exceed-memory.md) from its fifth open source on | Newest row 1.22 to 1.17 |
| Scans of up to 256 rows, not 32, ask the index before they open a file | 96 rows among uploads 1.07 to 0.73. Files of 4 to 96 readings of every meter take 1 to 4% longer. |
| A scan prefetches only the fields that precede the opening of a file | Newest row 1.16 to 1.09 |
| A get prefetches all of its row in a row block | Get among uploads 1.30 to 1.14–1.22 |
| Fewer branches in the two searches of a partition | Gets 0 to 5% |
| The writer tests a suffix against 8 bytes of each interval | Writes of random keys 3 to 4% |
| The mask of a transposed group without a loop over bytes | 2 to 3% of that write's profile |

These gained nothing:

- Varints of headers without a branch on their length: columnar gets took 2 to 6% longer.
- One search of the patches instead of two in a sum of differences: within 1%. A get in a file of 96 readings a meter is therefore unchanged. A quarter of it parses headers, and another decodes the row.
- Prefetching each filter line as it is located: gets among uploads took a tenth longer.
- The transposer's inner loop as a function of its own.
