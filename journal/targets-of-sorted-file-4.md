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
