# Scanned rows per server core

**Decision.** A scan with a limit starts with 512 KiB pages, the end of a run is found by exponential search, and adjacent blocks share a cache shard. Most of the gain in `scan-only.json` came from [cheaper idle nodes](idle-cost.md) and fewer region moves.

## Problem

`scan-only.json` gave 957,000 rows per core-second of servers and coordinators, 3.9 times HBase's 244,000 against a goal of 5. That is 1 µs a row, and the engine was thought to need under 0.1.

The file offers only 510,000 rows a second, so everything that the nine processes do is divided by that. On a shared machine it used 0.85 cores, and still 0.43 at 1% of its rate. A profile of all nine, with the counters:

| Part | Cores |
| --- | --- |
| Idle nodes: etcd's ticks, heartbeats, and the runtime's wake-ups for them | about 0.4 |
| 56 region moves, with their flushes, copies and cold caches | 0.26, by difference |
| The engine: 170 ns a row, since four sources take turns for each meter and no data is in the processor's caches | 0.09 |
| Sending pages | 0.045 |
| Thread wake-ups for each page | the rest |

The suspects were block cache misses, decompression and garbage collection. Without the moves, 4% of the blocks missed, all on first use, and the collector did not show.

## Changes

| Change | Gain by itself |
| --- | --- |
| [The balancer ignores a burst that has ended](balancer.md#moves-after-a-burst-had-ended) | 0.85 to 0.59 cores, one local run each. The moves happened in some runs only: one of the three below, which gave 930,000 against 1,125,000 and 1,182,000. |
| Idle nodes share wake-ups and use fewer processors (71c45a7) | Nine idle nodes use 0.35 cores instead of 0.62 on an otherwise idle machine. |
| A scan with a limit starts with pages of 512 KiB, not 128 | 29% fewer pages. The servers' CPU time, as a multiple of the coordinators' to remove the host's noise, was 1.02 and 0.93 against 1.10 and 1.14. |
| The end of a run is found by exponential search, not by comparing each row | 11% of the engine's time |
| The blocks of a 128 KiB extent share a cache shard, and so a segment | 7% |
| The cache's table entries for the next eight blocks are loaded together | 8% |

The last three are from `go test ./internal/region -run '^$' -bench ScanPage`. Separate processes varied from 79 to 153 ns a row and showed nothing, so a temporary build switched between all eight combinations every eight pages. Three runs gave, in ns a row:

| None | Search | Extents | Table entries | All three |
| --- | --- | --- | --- | --- |
| 139, 146, 150 | 122, 131, 135 | 129, 138, 141 | 127, 134, 140 | 106, 112, 116 |

## Not kept

| Option | Reason |
| --- | --- |
| Pages of up to 2 MiB | A quarter fewer pages again, but 1.06 and 0.91 by the measure above: no gain. A get on the same connection would wait behind more bytes. |
| Building a page in the connection's buffer | Not built. All copies in user space together are under 3% of the profile. |
| Scanning on the connection's goroutine | Not built. It saves at most one wake-up a page, and delays the connection's gets by the whole page. |
| Fewer heartbeats and reads of the allow-list | Not built. They set the time to detect a failure. |

## The longest scans

The p99 of the main job's scans is that of 20,000 rows which nobody has read yet. A shared machine gives no p99, but the median of such scans alone: eight a second over 9 million rows on three servers, for 15 s. The versions ran side by side, three times in each of two sets.

| Version | Median, ms: first set | Second set |
| --- | --- | --- |
| Release 0.3.0 | 13.3–13.9 | |
| ce58265, which cached each block twice | 14.5–16.0 | 13.3–14.9 |
| [Only the stored block at first](block-cache.md#two-copies-of-each-block) (662041a) | | 12.3–14.1 |
| 629f4cb, which also has huge pages | 11.1–11.9 | 10.5–11.7 |
| The same with pages of 2 MiB | | 9.9–11.3 |

The engine then has about three fifths of a scan's CPU time, and the client and the checker the rest. Loading blocks is over half of the engine's time, and half of that is decoding; no function has a tenth. Each page starts at the previous page's last key, so the pages of a region are built one after another. Decoding ahead on a second processor might save a fifth, for a wake-up per page, and was not built.

### On aged and deep servers

One run each at 26ca1b8 on the idle machine: 78 s with 5% echoes, three silent machines and a crash. So the calm figures include the returns of regions, and do not compare directly with [the earlier ones](dense-servers.md#results), which had one crash.

| | Aged | Deep |
| --- | --- | --- |
| Calm p99 of gets; of their echoes, ms | 1.127; 0.999 | 0.943; 0.783 |
| Calm scan p99, ms; earlier | 11.2; 13.0 | 10.1; 10.2 |
| Server cores | 4.89 | 4.43 |
| Peak memory of a server, MiB | 6,573 | 971 |

Both still miss the scans' target of 10 ms. On deep servers a get's p99 is 0.16 ms above an echo's, where the target allows 0.12. That is about one disk read, but it was not traced.

## Result

`regiondb bench --workload workloads/scan-only.json`, three alternating runs on a 32-vCPU AMD EPYC machine with no other user. No reply was wrong.

| | 22a2969 | 4fe2645 |
| --- | --- | --- |
| Rows per core-second | 1,182,000, 930,000, 1,125,000 | 1,772,000, 1,880,000, 1,624,000 |
| CPU seconds: servers | 3.55, 4.74, 3.56 | 2.70, 2.48, 2.91 |
| Of these, in the engine | 1.40, 1.54, 1.38 | 1.09, 0.98, 1.17 |
| CPU seconds: coordinators | 3.02, 3.61, 3.34 | 1.68, 1.65, 1.87 |
| Scan p50, ms | 2.3, 2.6, 2.4 | 2.1, 1.9, 2.2 |

That is 6.6 to 7.7 times HBase's earlier figure, which was not measured again. Coordinators, which serve no scan, are still 39% of the CPU time.
