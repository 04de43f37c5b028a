# The targets of sorted file 4 and time windows

The sizes, the writes, seven years and the uploads meet their targets. Three targets for CPU time are missed on rows of eight integers, by 10 to 35%. Some reads are over 10% slower than in release 0.5.0.

## Method

Sizes are exact. Times are the engine's CPU time on one core of a busy Intel machine, from `BenchmarkReadings` in `merge` and `BenchmarkFile` in `sstable`. Each is the lowest of 180 short runs in three rounds, or of at least 36 for the inputs without a target. **The slowest runs took 1.7 to 3.5 times as long.** Uncached files are in memory, so their figures omit the system call.

An idle AMD EPYC machine gave these times, in ns a row, in three alternating runs of 200 ms. They are means, so they exceed the lowest times below, and the aggregate of decimal text **misses** its target there.

| | ab3b0656 | fbcaef70 |
| --- | --- | --- |
| Aggregate with 1% corrected: integers | 13.8–19.6 | 12.1–14.4 |
| Decimal text | 9.5–10.4 | 9.0–10.1 |
| Remote scan with 1% corrected: integers | 39–49 | 29–30 |
| Decimal text | 13.6–15.0 | 7.6–9.0 |
| Aggregate of uncached integers (`first_aggregate`); `aggregate` | None; 34–38 | 15.8–17.7; 26–29 |
| Unflushed: aggregate; remote scan | 193–239; 178–242 | 174–224; 168–170 |

## Targets

| Measure | Target | Measured | |
| --- | --- | --- | --- |
| Bytes a row: ingested; written live | 9; 12.5 | 7.98; 11.43 | Met |
| London's readings as decimal text | 1.6 | [1.26](columnar-blocks.md#result) | Met |
| Resident bytes a row, regular keys | 0.15 | 0.02 to 0.03; 0.14 with 5% absent | Met |
| Cached aggregate with 1% corrected, ns a row | 9 | Decimal text 8.4; integers 12.1 | Met; **missed** |
| The same from disk | 20 | 14.1, or 16.3 if the cache admits the blocks | Met |
| Scan for a remote client with 1% corrected, ns a row | 25 | Decimal text 7.6; integers 27.9 | Met; **missed** |
| Cached get, µs | 2 | Decimal text 1.2; long series 1.8 | Met |
| The same with 5% absent; with 96 readings a meter | 2 | 2.4; 2.5 | **Missed** |
| Writes of a row under a TTL of five years | 12 | [8.1 to 8.6](time-windows.md#result), in a model | Met |
| The same with deletions and a deadline of 90 days | 40 | 26 to 27 | Met |
| A time range that matches nothing | No data block | `TestTimeRangeReadsOnlyWhatCanSupplyOrHideACell` | Met |
| Irregular rows, and 32 unmerged files | At most 10% worse than 0.5.0 | [Below](#against-release-050) | Sizes met; times **partly missed** |
| Seven years: calm read p99; longest read at the crash; memory | 1.5 ms; 60 ms; the budget's margin | [1.01; 13; 994 of 1,024 MiB](time-windows.md#seven-years-on-real-servers), 89 files a region | Met, one run |
| The log's cap, slots, descriptors, scheduler and journal directory | Follow the machine | [Built](time-windows.md#the-scheduler) | Met |
| Snapshots | No quota of the metastore | [1 GiB of manifests](time-windows.md#snapshots-of-many-files): about 15 snapshots of seven years | **Missed** |
| Erasure | A week, or the table's deadline | Built | Met |
| A soak through many windows | Disk, files and p99 level off | [They do](time-windows.md#a-soak) | Met |
| Versions 1 to 3, fuzzers, and both codecs in the model and the simulation | | [Reviewed](review-of-0.6.0-storage.md) | Met |
| Batched rows a second on a server: beside reads; alone | 13,300; 133,000 | [Both held](time-windows.md#uploads) | Met, one run each |
| Sizing for three targets | From measured costs | [Derived](time-windows.md#sizing) | Met |

Imports are [not cut by window](time-windows.md#seven-years-on-real-servers). These inputs have no target:

| ns a row | Aggregate | With a schema | Remote scan |
| --- | --- | --- | --- |
| Ten files of 96 readings a meter | 25 | | 50 |
| 24 to 32 files of 4 readings | 135 | 206 | 123 |
| Unflushed | 121 | 109 | 153 |
| One scan of 96 rows | | | 70; as plain records 82 |

## Against release 0.5.0

The same benchmark ran on both releases [at the same time on one core](read-speed.md#recent-rows-and-corrections-in-pages). Each figure is the ratio of CPU time, and a range has repetitions. Cached blocks of 0.5.0 are decoded, which is its best state. Scans return plain records.

| Rows | Size | Write | Compact | Get | Newest row | Scan of 96 rows | Long scan |
| --- | --- | --- | --- | --- | --- | --- | --- |
| JSON | 0.95 | 1.03 to **1.11** | 1.06 to 1.08 | 0.84 | 0.95 | 0.94 | 0.90 |
| Random blobs | 0.99 | 1.05 | 1.04 | 0.83 | 1.00 | 0.79 | 0.89 |
| Random keys | 1.00 | **1.12 to 1.17** | 1.03 to **1.17** | 0.97 to **1.19** | 0.91 | 0.80 to 0.89 | 0.77 to 0.96 |
| Wide rows | 1.00 | 1.00 | 1.00 | 1.03 | | 1.01 | 1.02 |
| Three versions | 0.98 | 1.03 | 1.02 | 1.03 | | 1.06 | 1.01 |
| 10% row tombstones | 0.95 | 1.04 | **1.24** | 1.04 | 0.85 | 0.96 | 0.80 |
| 1% column tombstones | 0.51 | **1.46** | **1.25** | **1.60** | | **1.89** | **1.88** |
| 32 files with a few readings of each meter | | | **1.20** | 0.96 | **1.21** | 0.89 | 0.99 |
| 32 files with a day of some meters | | | **1.31** | **1.33 to 1.37** | 0.76 | 1.10 to **1.13** | 1.00 |

- **Compactions** of row tombstones and of the 32 files now write columnar blocks, of half the size.
- **Few column tombstones** leave a block columnar, with that codec's costs. Above 3% of such rows it is a row block.
- **Random keys** pay for the range of suffixes, and for the attempts at a columnar block.
- **A get among uploads** searches a partition's runs, which takes 0.5 µs longer than its separators. The same runs save the newest row 13 µs, so they stay.
- **The newest row among 32 files** prefetches each file's fields, which pays only when they are not in the processor's cache. It also copies its blocks, to [bound its memory](bug-B106-reads-of-many-files-exceed-memory.md).
