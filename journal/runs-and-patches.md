# Runs and patches

[Later work](read-speed.md) replaced the sections, and keeps most corrections within a run.

**Decision.** One merge still decides every answer. Where one source has a run of rows in a [columnar block](columnar-blocks.md), the merge passes the block's range to the page or the reducer. A row that another source also has is a patch: it ends the run, and takes the ordinary path. A scan with a time range reads a source only where it can supply or hide a selected cell.

## Problem

An aggregate cost 75 to 196 ns a row, against 4.5 in a prototype that read one file. With 1% of corrections nearly every block has one, so a path for untouched blocks alone would rarely apply. Through the unchanged merge, columnar files doubled the cost of a cached read. A time range that matched nothing read every row, at several times the cost of returning it. Unflushed rows cost five times as much as flushed ones.

## Method

`go test ./internal/storage/merge -run '^$' -bench Readings` reports the engine's CPU time for each stored row. The figures are the lowest of three alternating runs on four cores of a machine with a load of 70 on 32 cores. **Equal code differed by up to 1.5 times between runs,** so only larger differences mean anything. Release 0.5.0 ran the same benchmark, with its blocks cached decoded, which is its best state and holds an eighth of the cache.

## Result

**The targets were missed:** 9 ns a row for a cached aggregate with 1% of corrections, 20 from disk, and 25 for a compact page. These are the ranges of three runs of `5d9dcfb0` on an idle machine of 32 cores, which was no faster than the best runs of the busy one.

| ns a row | Aggregate | Count | Scan | Compact page |
| --- | --- | --- | --- | --- |
| Integers, 1% corrected | 15 to 18 | 7 | 52 to 64 | 55 to 60 |
| The same, not cached, without system calls | 30 to 40 | 24 to 29 | 75 to 96 | 82 to 106 |
| Decimal text, 1% corrected | 15 to 16 | 4 to 6 | 57 to 65 | 87 to 94 |
| Irregular times | 36 to 51 | 15 to 20 | 74 to 99 | 85 to 96 |
| Ten files of 96 readings a meter | 22 to 26 | 12 to 16 | 77 to 82 | 79 to 97 |
| 32 files of 4 readings | 135 to 240 | 107 to 117 | 98 to 103 | 129 to 202 |
| Unflushed | 258 to 356 | 182 to 203 | 194 to 265 | 300 to 348 |

The aggregate has no single cause left. Entering a block, which parses the header of every column, takes a fifth of its time. Patches take a third, decoding and adding the vector a fifth, and naming groups a tenth. A compact page spends 30% on decoding nine vectors, and 38% on their planes.

On five server processes of the busy machine (`BenchmarkQueries`, one run), a count of compacted rows took 13 ns of server CPU a row, and an aggregate 23. After four flushes of 25 readings a meter they took 143 and 124.

## What each change gained

Rows have eight integers, and a newer file overwrites 1% of them. Each line adds to the one above.

| ns a row | Aggregate by meter and day | Count | Scan | Compact page | Last hour | Unflushed count |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 99 | 83 | 52 | 95 | 654 | 647 |
| Columnar files, unchanged merge | 184 | 104 | 92 | 170 | 623 | 778 |
| Runs, patches and time ranges (`6f2f02d4`) | 18 | 18 | 76 | 151 | 3.2 | 535 |
| Records in bulk; memtable runs and prefetch (`0be43842`) | 20 | 18 | 47 | 105 | 2.9 | 316 |
| Sections from vectors; patches decided without decoding (`301948fe`) | 14 | 6 | 35 | 44 | 2.5 | 207 |
| Series; no limit on a prefetched segment (`3e138a4d`) | 14 | 12 | 50 | 45 | 4.0 | 126 |

- **Series.** Gaps and irregular times cut one meter's keys into short runs. Treating them together took the aggregate of irregular times from 100 to 31 ns, and their scan from 142 to 80.
- **Compacted corrections** leave rows with several timestamps. A reducer returns none, so those rows now stay in the run: 26 to 10 ns.
- **Entering a block after its first row,** instead of after nine, took scans of 96 rows across ten daily files from 175 to 94 ns a row. It gained nothing on one file.

## Other inputs

Each cell has 0.5.0, and then `3e138a4d`. Nothing was tuned to 32 files or to 10% of corrections.

| ns a row | Aggregate | Count | Scan | Compact page |
| --- | --- | --- | --- | --- |
| No corrections | 74; 9 | 47; 3 | 30; 31 | 69; 45 |
| 1% corrected | 100; 17 | 49; 10 | 36; 57 | 66; 41 |
| The same, not cached, without system calls | 204; 28 | 184; 19 | 134; 74 | 213; 69 |
| One column of 1% corrected | 148; 18 | 61; 20 | 55; 48 | 105; 57 |
| Decimal text | 81; 10 | 30; 4 | **20; 38** | **55; 100** |
| The same, 5% absent | 92; 17 | 40; 7 | **18; 44** | 57; 68 |
| Ten files of 96 readings a meter | 140; 19 | 64; 11 | **56; 88** | 80; 64 |
| 32 files of 4 readings | 168; 113 | 107; 91 | 106; 105 | 125; 118 |
| 10% corrected | 150; 56 | 83; 42 | **58; 140** | 135; 141 |
| Every row in two files | **190; 283** | **130; 374** | **167; 240** | **183; 335** |
| Unflushed, in the order of arrival | 712; 212 | 616; 127 | 717; 223 | 687; 317 |

A row block that is cached decoded is copied, and a columnar one must be decoded, so the bold cells lose. So does the newest reading of a meter: 2.4 to 2.9 µs against 0.8 to 1.1, of which the block's header and two rows are half. Not cached, it takes 7 µs against 11.

## Options

**When to use vectors.** A step in a block costs a search and a key, which a short run does not repay. Each cursor therefore keeps a credit of rows, and returns to decoded batches when that is spent. A rule by the block's own runs would misjudge files whose keys interleave.

**Block summaries** were not built. Blocks store none, most have a patch or several groups, and adding a vector is a tenth of an aggregate's time. The rest is the entry into blocks, patches and the names of groups. A period's bounds came from the calendar for each group; between two changes of the offset they are now arithmetic.

**Time ranges.** Omitting each file outside the range is wrong: a version above the range pushes out one inside it, and a tombstone has no timestamp. Such a source is passive instead, and moves straight to the next key of a source with timestamps in the range, by its resident bound if it has one. Blocks above the range are omitted only if one source has timestamps in it. With two, such as an import and its corrections, the older is read from the range's start on, and the newer whole.

**Encoded blocks for the Go client** were not built. A block with a patch, an expired cell or an unselected column would disclose them, and short series are stored in row blocks, so the [compact page](compact-pages.md) would have had to stay beside them. Instead the server writes that page's planes straight from the vectors, for integers of 8 bytes. Its format is unchanged, so every client gains, and a client's work is as before.

**A fused loop for decimal records** was written and not committed: 30 against 34 ns forward, and 44 against 36 in reverse. A table of four digits instead of multiplications gave 29 against 33, and unpacking two values from one load nothing; neither was kept. Only sending numbers instead of text would remove the cost of formatting.

**Unflushed rows** had two costs. Each went through the combiner, because only files had a path for runs. And rows lie in memory in the order of arrival, so each node and each version was a cache miss that waited for the previous one. The iterator now visits the next 256 nodes or so breadth first, through the skiplist's upper levels, so that their misses overlap. Sorting a memtable's rows in memory would be faster still, but is a flush.

## Wrong guesses

- The first benchmark made 0.5.0 look three times slower at counting than at scanning. Its cache admits a decoded block only at repeated reads, and the count ran first.
- The first prefetch stopped after 1,024 links. A row is more likely to be in a long segment, so that left a quarter of them out.
- Random series missed five of the mutants in `scan_rules_test.go`, each of which needs three conditions at once. `TestPatchedSeriesMatchesModel` lists such cases.
- The invariants build read a page with sections as a plain one, and no simulation seed reaches that path.
