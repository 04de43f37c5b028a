# A backlog of files, merged in memory

## Problem

With compaction held, a region of 32 extra files cost 2.4 times the engine time of its control for a get, and 7 to 10
times for a scanned row. The goal was 2. [scan-merge.md](scan-merge.md) shows why no merge algorithm closes that gap: the
scan reads three entries for each row that it returns, and its control is a `memmove`. The work has to be done once and kept.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A cache of merged rows | Helps repeated gets only, and every write must invalidate it |
| A stored order of the entries across files | Saves the comparisons, but a scan still jumps among 32 files, row by row |
| A cache of merged key ranges, filled by scans | Uses memory only for what is read, but needs its own index, filter and invalidation, and a second read path |
| Run the compaction into memory, and commit nothing | Chosen |

The result is an ordinary sorted file without compression, written by the code of a compaction and read by the same
reader, in place and not through the cache. It replaces its inputs in the view only. Writes and flushes do not
invalidate it, because they are newer sources. A real compaction or a schema change drops it, as does a minute without a read.

A region qualifies when reads see 12 files, no compaction of it is running, and its reads have lost a sixteenth of what
the merge costs. The first idea, waiting until they have lost the whole cost, would have taken about 40 s on
`backlog.json` by calculation, so a backlog wastes little processor time; the gain is in latency.

Such files take at most 12% of the engine's memory, out of the block cache. If a region does not fit, only its newest
files are merged. Those are the many small ones, so a scan then merges a few sources instead of dozens, but it is not a
`memmove`; that case is tested and was not timed. A merge holds about twice its result while it runs. Pausing
compaction stops file writes and network traffic, but not this job.

## Results

A 32-vCPU AMD EPYC machine with no other user, d67b5f0, medians of three runs. Several measurements ran side by side on
separate cores. First `peers/pebble` with `-datasets backlog`, with and without `-merged`, in ns on one thread:

| Files | Get | Status row | Newest reading | Scan, per row |
| --- | --- | --- | --- | --- |
| Control | 1,461 | 1,747 | 1,718 | 43 |
| 32, not merged | 2,551 | 1,926 | 2,106 | 434 |
| 32, merged | 952 | 1,552 | 1,534 | 33 |
| 64, merged | 930 | 1,517 | 1,492 | 35 |
| 128, merged | 927 | 1,602 | 1,562 | 31 |

Then the servers' own time in the engine during 15 s of `workloads/backlog.json`, in µs per call. It includes first reads of blocks.

| Files | Get and status row | Newest reading | Scan page |
| --- | --- | --- | --- |
| Control | 15.6 | 22.8 | 743 |
| 32 at 2ae91f2, two runs | 18.0, 20.1 | 20.7, 22.9 | 3,157, 3,661 |
| 32 | 12.3 | 20.4 | 521 |
| 64 | 11.7 | 19.9 | 584 |
| 128 | 9.0 | 15.3 | 505 |

The client latencies of those runs say nothing about the engine. Four clusters ran at once on six cores each, which was
a mistake: the generators sent their requests 13 to 580 ms late. Get p99 was 17-30 ms for the control and 36-62 ms for 32 files,
nearly all of it that delay. The goal of a p99 within 1.25 times the control's is not shown by them.
