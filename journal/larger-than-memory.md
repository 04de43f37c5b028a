# Data ten times the memory budget

**Decision.** Indexes and filters may take half of the cache, and are loaded when a region starts, so an uncached get is one disk read. Long scans read ahead, and displace little from a full cache. [Smaller indexes](index-memory.md) and [the cost of a miss](disk-reads.md) continue this entry.

## Problem

An uncached get should cost one disk read, scans should not delay cached gets, and a server should stay within its
budget. None of it had been run end to end. `workloads/larger-than-memory.json` does that.

## Changes

| Change | Why | Gain |
| --- | --- | --- |
| Direct reads instead of a read and an eviction | The eviction was a second system call over 4 MiB, and a blocked read kept its processor until the runtime noticed | None in latency: 253-320 µs against 243-265 µs per random read, locally on a busy disk. It stays because it releases the processor at once, which was not measured by itself |
| Indexes and filters may take half of the cache, not a quarter | They need 2 bytes a row and 0.9% of the data. For 200-byte rows at ten times the budget that is 19% of the budget, and the old limit was at most 17% | By calculation; the excess competed with data blocks |
| A region loads them after it starts, and reads filters 128 KiB at a time | Only a prepared failover did that. After a restart a get also read the footer, the metadata and a partition or two of each file | The first get is one read, in a test |
| Long scans read ahead 8 blocks and then four times as many, not 1 and twice | Each page seeks again | By calculation, 3 reads for a page of one file instead of 7 |

In the first runs, on a machine with a load average above 200, nearly every scan timed out. A scan kept its slot, one of
half the processors, while it waited for the disk, and a lightly loaded server has one or two processors. A queue at
the slots now raises that number.

## Results

One run at d67b5f0 on a 32-vCPU AMD EPYC machine with no other user: 40.3 million rows, 256 MiB for each of three servers.
A restart of one server was added at 29 s. No reply was wrong or failed. A p99 is the median and range of the p99 of each second.

| | Without scans | With 600,000 scanned rows a second |
| --- | --- | --- |
| Cached get p99, ms | 0.85 (0.76-3.7) | 2.7 (1.7-5.1) |
| Uncached get p99, ms | 1.2 (1.1-2.8) | 3.8 (2.1-8.9) |
| File reads per uniform get | 1.0 | |

The highest resident memory of a server was 248 MiB, over the load and the recovery too. The load took 92 s, each byte
was written 2.4 times, and a row takes 123 bytes. The restart interrupted reads for 1.5 s.

Scans triple the p99 of cached gets, against a goal of double. Compactions also ran in the first six seconds; after them the
factor was 2.5. The cause was not traced. Candidates are the collections that the scans' blocks cause in a small heap,
and the generator, which checks the scanned rows in the process that times the gets.

## Thirty minutes of overwrites, deletes and expiry

`go test ./internal/region -run Soak -v -soak 30m -timeout 40m` runs the engine alone, with files in memory: 10,000 writes a second, a
TTL of a minute and 32 MiB. Local figures at 2ae91f2; 18 minutes at 664b3c6 were as flat.

| Minute | Get p50, p99, µs | Scan p50, µs | Sources per read | Files | File MiB | Heap MiB | Flushes | Compactions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 10.1, 166 | 1,601 | 1.07 | 30 | 22.1 | 93 | 73 | 93 |
| 15 | 9.2, 117 | 1,204 | 1.07 | 31 | 22.3 | 90 | 72 | 102 |
| 30 | 10.0, 115 | 1,348 | 1.08 | 31 | 22.3 | 94 | 72 | 100 |

`BenchmarkScanPastDeletes` reads past a million deleted rows in 62 pages of 6 to 8 ms. After 3.2 to 3.7 s of such reads the
engine has compacted them away, and the read takes under 2 µs (local, three runs).

## Why scans delayed cached gets

The cause was the load generator. At d67b5f0 it sized its processor count by CPU time, like a node, and ran on two. A scan's rows take milliseconds to decode and check, so a scan occupied the threads that send the gets and read their replies.

The test was d67b5f0 on a smaller table (4.9 million rows, 128 MiB), with one side fixed at eight processors. These are single runs on a busy machine, so only the factor within a run means anything. Each p99 is the median over seconds.

| Fixed at eight processors | Cached get p99 with scans; without, ms | Factor |
| --- | --- | --- |
| Nothing, two runs | 5.9; 2.1 and 3.1; 0.96 | 2.8, 3.2 |
| The servers | 6.3; 2.8 | 2.3 |
| The generator | 2.4; 3.3 | 0.7 |
| Both | 3.5; 2.5 | 1.4 |

Generators have had eight threads since 8e465cc, and the workload had not been run since. My first guess was the servers' floor of two processors, which that commit also raised; the second row refutes it.

The servers' share was garbage: every scanned block entered the cache and displaced another. [A full cache now admits a scan's block at its second miss](block-cache.md#admitting-the-blocks-of-scans). Three alternating local runs, with 6.5 million rows, 128 MiB and a floor of two processors:

| | Before | After |
| --- | --- | --- |
| Factor | 1.36, 1.97, 1.21 | 0.99, 1.19, 1.05 |
| Allocated by the servers, GB | 1.86, 1.61, 1.63 | 0.62, 1.15, 0.55 |
| Time in scan pages, s | 4.1, 4.5, 3.8 | 3.1, 3.7, 3.6 |

The whole workload, one run each on a 32-vCPU AMD EPYC machine with no other user, and no wrong reply:

| | 22a2969 | 4fe2645 |
| --- | --- | --- |
| Cached get p99 without scans; with them, ms | 0.87; 1.40 | 1.07; 1.54 |
| Factor | 1.6 | 1.4 |
| Allocated by the servers, GB | 2.8 | 0.9 |
| Peak memory, MiB | 239 | 243 |

Both are within the goal of double. The later commit's p99 is higher in both phases. Its floor is two processors instead of four, which may be the reason; one run does not show it.
