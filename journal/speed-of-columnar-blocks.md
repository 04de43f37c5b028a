# The speed of columnar blocks

**Decision.** A row with column tombstones keeps its cells in the columns. Headers store lengths in place of varints. A block ends with a series. On amd64, four AVX2 kernels unpack, pack, sum and find extremes. A small file of row blocks stores separators beside its runs.

## Problem

Sorted file 4 [missed its targets](targets-of-sorted-file-4.md) for CPU time, and its format was about to be released. The profiles were:

| Read | Where the time went |
| --- | --- |
| Get, 96 readings a meter | Headers 31%, decoding the row 26%, the search of runs 12%, the cache and its misses 15% |
| Remote scan of corrected integers | Decoding 32%, extremes 19%, packing 18% |
| Scan with 1% of column tombstones | Each such row divided a run and went to the combiner. It gave every column a vector of codes. |
| Get among 32 files of uploads | Parsing and searching the runs 27%, where separators take 13% |

## Result

An idle AMD EPYC machine ran 74eea8e2 and 5aec11a5 alternately, three times for 600 ms, four benchmarks at once. Figures are the ranges, in ns of CPU time a row.

| | Before | After |
| --- | --- | --- |
| 1% column tombstones: remote scan; plain scan; 96 rows | 55–81; 72–88; 134–170 | 13–14; 32–37; 65–71 |
| The same: get; write | 1,930–2,430; 294–494 | 1,730–1,820; 241–256 |
| The same: stored bytes | 12.8 | 11.6 |
| Remote scan with 1% corrected: integers; decimal text | 27–28; 7.5–9.5 | 18–20; 5.6–8.4 |
| Aggregate with 1% corrected: integers; decimal text | 11.9–14.0; 8.8–10.9 | 11.6–14.0; 7.9–12.0 |
| Get: 96 readings a meter; 5% absent | 2,110–3,900; 2,280–2,920 | 2,020–2,220; 1,930–2,230 |
| Get among 32 files of uploads | 1,790–2,190 | 1,640–2,170 |

**That machine shows no gain for aggregates, or for gets among uploads.** The ranges overlap for 96 readings too.

## What each change gained

These are from a busy Intel machine, where equal code differs by 1.7 times. So a get alternated with one in a file of version 3 every few milliseconds, and its figure is the median ratio to that. For the others, two builds ran at the same time on one core.

| Change | Gain |
| --- | --- |
| Cells of rows with tombstones in the columns, measured together with the kernels and the next three lines | Ratio of plain scans 2.4 to 1.2, of writes 1.30 to 1.09, and of gets 1.75 to 1.33 |
| Lengths in place of varints, against varints in the same code | Gets 3 to 5%, in seven of eight measurements. It costs 0.05 bytes a row. |
| A block ends with a series unless another would fit. Blocks of 96 readings had alternated between 313 and 167 rows, with a patch at each meter. | 12.79 to 12.49 bytes a row. Gets: see the next line. |
| Searches of runs and patches without branches on the order. A header is no composite literal, whose copy waited for its stores. | With the previous line: gets 1.74 to 1.50–1.67 with 96 readings, and 1.78 to 1.6 with absent ones |
| A key after a gap keeps the step of its series | Resident bytes with absent readings 0.147 to 0.141, which the new headers had raised |
| Kernels | Remote scan 28 to 19.5 ns; aggregates 6% |
| Four cells a pass in plain records | Plain scans 1.23 to 1.06 |
| A sample is sorted without branches; four fields are packed at a time | Compactions 1.13–1.22 to 1.06–1.10 |
| Separators beside the runs | Gets among uploads 1.16 to 1.04, for 0.2 bytes a row in those files |

Removing the runs of such files would have given the same get without a change of format. But they halve the time of the newest row.

The kernels are assembly, because Go's vector package needs a build flag. Other processors keep the loops that were there, which also take each vector's last elements. `kernels_test.go` runs both at every width, against a page that faults.

## What gained nothing

- Comparing a correction's key as a number, adding a bitmap's patches from registers, and prefetching no block for a scan of one column: under 2% together (12d462f9, removed in a79b74a1).
- Reading each filter line as it is located, without a second loop: within the noise. It was not committed.

## Gets in row blocks

A get among 32 files took 8,900 instructions with a few readings in each file, and 9,600 with uploads. Release 0.5.0 took 7,300 for both, and it now takes 7,400 and 8,000. Each is the difference of two runs under Cachegrind, for 200,000 gets. Testing the files' filters had grown from 14–15% of the profile to 23–24%.

Each build ran as one process with the files of `BenchmarkBacklog` or `BenchmarkFile`, after six passes over its 65,536 keys. The processes took turns of 20,000 gets on one core of the busy Intel machine, 120 to 200 times. A figure is the median ratio of CPU time to 0.5.0, and equal builds differ by up to 0.02. Each line adds to the previous one.

| Change | 32 files: a few readings; uploads | Random keys |
| --- | --- | --- |
| Before | 1.08; 1.11 | 1.03 |
| The copy for [B106](bug-B106-reads-of-many-files-exceed-memory.md) takes the entry's bytes. It had decoded, encoded and decoded the row. | 1.05; 1.08 | 0.99 |
| The row's prefetch precedes the comparison of its key. JSON and `BenchmarkManyRegions` gain 1%, which is within the noise. | 1.05; 1.09 | 0.98 |
| `LocateFilterLine` is a method of every source, so a get asserts no type | 1.02; 1.05 | 0.98 |
| No prefetch of the stored block's table entry before the lookup of its payload | 0.97; 0.99 | 0.94 |
| The test of the range of suffixes is inlined | 0.91–0.93; 0.94–0.96 | 0.92–0.94 |

The removed prefetch gained nothing with a cache of 12 MiB either, where a get decodes its block. `BenchmarkManyRegions`' gets take 0.94 (flushed) and 0.99 (compacted) of their previous time.

Three more attempts were not committed. Probing 32 filters at once, not 16, took 4 to 7% longer. Omitting the prefetch of the index, or of the partition, changed gets among 32 files by about 1% at most: the first after the other changes, and the second by itself.

## What stands in the way

- **An aggregate of integers** takes 3.5 µs for a block of 300 rows. A block of 1,024 decimals shows that 1.6 µs of that are the entry into a block: the cache, 20 headers, the first key and the reducer's batch. That is 5 ns a row; groups take 2.6, corrections 1.6 and the numbers 2.3. No function has 6% of the profile. Blocks of 8 KiB took 15% less, but a get from disk would read twice as much, and the cache would hold half as many rows that gets need.
- **A get** parses about 30 headers, at some 190 instructions a column, where a decoded row block is copied. Headers of a fixed size could be read in place, but by arithmetic would add 13% to the file. Row blocks from 0.4% of tombstones on [were tried](targets-of-sorted-file-4.md#against-release-050). They double the size, and make remote scans seven times slower.
- **Gets among 32 files** took 1.26 to 1.35 times as long as in 0.5.0 on the AMD machine, where no profile was taken. They have not run there since [the changes above](#gets-in-row-blocks). Their causes explain a tenth on the Intel machine, and they still take 2 to 9% more instructions than in 0.5.0.
