# The measurements of releases 0.1.0 and 0.2.0

**Superseded** by [the current figures](../docs/performance.md). The first sections are of release 0.1.0, and [the later ones](#release-020) of 0.2.0. The gain in slow reads over 220184f that they suggest [was not reproduced](baseline.md#independent-measurements-of-020), and the ratios to HBase [were overstated](hbase-comparison.md#corrections).

Every run was on an idle 32-core machine: a virtual one, whose host had other tenants. "Host wait" is the time in seconds that its processors waited for the host's during a run; latency rises with it.
No run had a wrong reply. Outside the searches, none had a failed request or a false failover. Latencies are in milliseconds, over calm time.

## Against the baseline

`regiondb bench --workload workloads/kobalt-tenth.json`, alternating, in this order:

| Commit | Host wait | Read p50 / p99 / p99.9 | Append p99 | Scan p99 | Slow reads | Longest read, write | Unaffected read p99 | Server cores | Generator lag p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 220184f | 1,144 | 5,538 / 14,025 / 14,352 | 14,090 | 15,008 | 1,429,503 | 14,572, 14,663 | 14,287 | 6.07 | 13,763 |
| a0e5f94 | 1,265 | 11,993 / 17,826 / 17,957 | 17,826 | 18,350 | 1,502,653 | 12,063, 12,063 | 11,862 | 4.69 | 17,695 |
| 220184f | 46 | 0.66 / 2.74 / 18.3 | 6.6 | 23.0 | 5,874 | 816, 814 | 4.9 | 6.02 | 1.46 |
| a0e5f94 | 318 | 0.42 / 4.45 / 8.7 | 14.4 | 14.6 | 9,410 | 917, 908 | 39.7 | 5.55 | 3.57 |
| 220184f | 227 | 0.74 / 5.15 / 14.7 | 12.0 | 26.8 | 8,011 | 857, 861 | 19.5 | 6.15 | 3.04 |
| a0e5f94 | 143, with a search | 0.41 / 1.77 / 3.55 | 6.7 | 13.1 | 3,381 | 849, 848 | 2.4 | 5.42 | 0.93 |

In the first pair the host withheld about 14 cores, and the generators fell seconds behind. In the others the median read, the scans and the server cores improved; the ranges of the read p99 and the slow reads overlap.

## Against HBase

At f8d563f on one machine, with 8 GiB per server: `peers/hbase/bench --memory-mib 8192` and `regiondb bench --server-flag=--memory-mib=8192`, both with `--workload workloads/kobalt-tenth.json --duration 45s`. HBase ran once.

| System | Host wait | Read p50 / p99 / p99.9 | Get p99, median second before the kill | Append p99 | Scan p99 | Slow reads | Longest read, write | Unaffected read p99 | Server cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| HBase | 620 | 2.53 / 9,044 / 11,469 | 8.7 | 8,716 | 9,437 | 305,292 | 17,451, 17,406 | 172 | 15.3 |
| regiondb | 439, with a search | 0.51 / 2.62 / 23.0 | 2.17 | 8.6 | 17.8 | 6,017 | 849, 855 | 5.5 | 5.75 |
| regiondb | 14 | 0.40 / 1.06 / 1.84 | 1.05 | 4.4 | 12.9 | 3,856 | 835, 833 | 2.8 | 5.56 |
| regiondb | 2 | 0.42 / 1.15 / 2.16 | 1.12 | 4.2 | 12.4 | 4,293 | 900, 902 | 4.6 | 5.53 |

Only the first two rows had a similarly busy host. HBase's calm p99 includes its recovery, and it did better in [an earlier run](hbase-comparison.md).

With `--workload workloads/scan-only.json`, one run each (`--first-warmup 30s` for HBase, `5s` for regiondb):

| System | Rows per second of server CPU | Scan p99 | Stored bytes per row |
| --- | --- | --- | --- |
| HBase | 244,379 | 80.9 | 51.8 |
| regiondb | 957,190 | 9.7 | 55.7 |

## Highest load

`regiondb bench --workload workloads/kobalt-tenth.json --find-max-rate 5ms --rate-scale 4 --warmup 2s --duration 6s`. Each trial is operations a second: read p99, server cores.

| Commit | Trials that held | Trials that did not | Best, per core |
| --- | --- | --- | --- |
| f8d563f, 8 GiB, host wait 439 | 65,947: 4.96, 7.75 | 72,094: 5.28, 7.49; 78,561: 5.66, 7.62; 93,494: 6.56, 8.36; 132,579: 12.67, 9.80 | 8,511 |
| a0e5f94, host wait 143 | 65,949: 0.94, 7.35; 93,483: 1.40, 8.47; 111,137: 1.95, 8.83; 121,297: 2.08, 9.07 | 132,032: 7.87, 9.16 | 13,373 |
| 21c9eb1 | 65,946: 1.22, 8.16; 93,479: 1.95, 9.05; 111,142: 2.37, 9.22; 121,288: 2.70, 9.52 | 132,137: 5.31, 10.64 | 12,734 |

Every trial that did not hold was generator-limited. HBase's search was not repeated; its earlier figures are 1,989 to 2,359 per core.

## The other workloads

At 21c9eb1, one run each of `regiondb bench --workload FILE`. The processors were 100% idle in the second before each run; the load average is what earlier runs left. Host wait was not measured.

| File and flags | Load average | Read p50 / p99 / p99.9 | Append p99 | Scan p50 / p99 | Slow reads | Server cores | Generator cores, lag p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `herd.json` | 5 | 0.78 / 10.18 / 21.4 | 19.6 | 9.9 / 63.0 | 171,348 | 15.27 | 5.7, 354 |
| `scan-churn.json` | 67 | 0.33 / 0.94 / 1.90 | 4.3 | 8.1 / 11.4; reverse 8.3 / 12.3 | 26 | 5.73 | 2.7, 0.39 |
| `backlog.json --duration 15s` | 28 | 0.32 / 0.88 / 1.74 | 4.0 | 10.4 / 12.5 | 0 | 5.62 | 3.6, 0.44 |
| The same without `backlog` | 22 | 0.36 / 1.40 / 2.75 | 5.9 | 7.4 / 11.6 | 0 | 5.83 | 3.6, 0.77 |
| The same with `files` at 128 | 20 | 0.30 / 0.70 / 1.10 | 3.7 | 18.2 / 21.8 | 0 | 5.55 | 3.8, 0.33 |
| `kobalt-tenth.json --rate-scale 10 --no-faults --duration 15s` | 17 | 1.17 / 17.15 / 35.3 | 45.8 | 9.2 / 101 | 129,838 | 12.87 | 12.6, 8.45 |

The last run served 330,128 operations a second. `scan-churn.json` completed all 250 region actions, and rerouted 55 scans for moves, 71 for splits and 33 for merges.

In `herd.json`, with 4,000 clients, none contacted a coordinator. The report marks the run as generator-limited.

| Fault | Longest read, write | Unaffected read p99 | Catalog requests |
| --- | --- | --- | --- |
| Kill | 1,056, 956 | 74.2 | 4,064 |
| Pause | 1,754, 1,774 | 12.2 | 1,866 |
| Cold start | 1,407, 1,404 | 840 | 5,948 |

`go run ./internal/server/getbench -executable BINARY`, three rounds: an echo cost 17.1, 16.1 and 14.9 µs of server CPU, and a get 18.6, 18.3 and 22.7. The ratios are 1.09, 1.14 and 1.52.

## Release 0.2.0

Here "steal" is the report's steal time of the measured window, in seconds. The baseline does not report it. No run had a wrong reply, and only `--rate-scale 20` had failed requests.

### Baseline, HBase and regiondb

Three rounds on one machine, each in this order: the baseline, `peers/hbase/compare hbase`, and `peers/hbase/compare regiondb` at 56b4905. All had 8 GiB per server. The last three rows are at 8d7872c with default settings, on another machine.

| System | Steal | Read p50 / p99 / p99.9 | Get p99 before the kill | Append p99 | Scan p99 | Slow reads | Longest read, write | Unaffected read p99 | Server cores | Lag p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 220184f | | 0.65 / 3.06 / 54.8 | | 7.5 | 22.3 | 7,328 | 892, 891 | 6.1 | 5.77 | 1.59 |
| HBase | 69 | 0.76 / 3,015 / 4,882 | | 3,310 | 4,424 | 231,131 | 12,403, 12,331 | 144 | 14.2 | 25 |
| 56b4905 | 1 | 0.40 / 1.15 / 2.80 | 1.11 | 4.3 | 11.8 | 4,087 | 811, 811 | 3.0 | 4.55 | 0.58 |
| 220184f | | 0.48 / 1.53 / 19.7 | | 5.3 | 21.9 | 5,827 | 860, 859 | 2.4 | 5.23 | 0.75 |
| HBase | 1 | 0.68 / 3,801 / 7,012 | 2.34 | 3,981 | 4,260 | 253,948 | 13,373, 13,188 | 120 | 14.3 | 50 |
| 56b4905 | 21 | 0.40 / 1.32 / 3.81 | 1.25 | 5.1 | 12.1 | 3,458 | 826, 820 | 4.4 | 4.86 | 0.65 |
| 220184f | | 0.72 / 3.26 / 62.2 | | 7.8 | 24.2 | 9,063 | 949, 939 | 15.4 | 6.16 | 1.82 |
| HBase | 125 | 1.14 / 9,110 / 11,338 | 4.42 | 8,978 | 10,158 | 388,492 | 18,295, 18,601 | 147 | 15.0 | 256 |
| 56b4905 | 1 | 0.39 / 1.19 / 3.36 | 1.15 | 4.3 | 11.8 | 3,576 | 803, 806 | 3.1 | 4.45 | 0.61 |
| 8d7872c | 1 | 0.38 / 1.12 / 2.22 | | 4.2 | 12.8 | 3,689 | 807, 804 | 3.7 | 4.40 | 0.57 |
| 8d7872c | 3 | 0.40 / 1.22 / 3.42 | | 6.3 | 13.8 | 4,072 | 807, 797 | 4.2 | 4.66 | 0.60 |
| 8d7872c | 1 | 0.39 / 1.14 / 2.13 | | 4.2 | 12.5 | 4,225 | 927, 921 | 5.6 | 4.49 | 0.59 |

In the first round, HBase's search ended with a RegionServer's stack trace, so that round has no search or scan of it. The cause was not found. The host was busier in HBase's first and third main runs than in any of regiondb's.

Each search trial is thousands of operations a second and the read p99; the best one is bold.

| System | Trials | Server cores at the best | Per core |
| --- | --- | --- | --- |
| 56b4905 | 33: 1.0; 66: 1.3; 132: 2.5; 264: 6.4; 187: 3.4; **222: 4.7**; 242: 5.2 | 11.2 | 19,836 |
| HBase | 33: 69; **16.5: 2.5**; 23: 6.7; 20: 6.1; 18: 6.0 | 8.98 | 1,838 |
| 56b4905, contended host | 33: 1.1; 66: 2.3; 132: 5.5; 93: 4.0; 111: 5.4; **102: 3.2** | 8.42 | 12,084 |
| HBase | 33: 9.2; 16.5: 1.8; 23: 2.2; 28: 2.9; **30: 3.3** | 12.02 | 2,519 |
| 56b4905 | 33: 0.9; 66: 1.1; 132: 2.6; 264: 7.7; 187: 4.2; **222: 4.4**; 242: 5.6 | 11.39 | 19,501 |

Scanned rows per core-second were 2,096,518, 1,814,971 and 2,108,198, against HBase's 187,430 and 231,592.

### The other workloads

Three runs each at 8d7872c. `scan-churn.json` ran for 30 s, and `backlog.json`, its control and the higher rates for 8 s.

| Workload | Steal | Read p99 | Scan p50 / p99 | Server cores | Lag p99 |
| --- | --- | --- | --- | --- | --- |
| `scan-churn.json` | 0 | 1.34, 1.38, 1.30 | 8.1, 8.1, 7.9 / 12.0, 11.7, 11.9 | 4.2 | 0.6 |
| `backlog.json` | 0–1 | 1.11, 1.13, 1.21 | 12.0, 12.0, 12.4 / 22.7, 17.4, 20.0 | 4.3–4.5 | 0.6 |
| Its control | 0 | 1.15, 1.32, 1.18 | 7.1, 7.6, 7.7 / 11.9, 12.2, 11.5 | 4.4–4.6 | 0.6 |
| `--rate-scale 10` | 1, 13, 2 | 11.8, 14.6, 10.8 | 6.1, 8.1, 6.4 / 94, 70, 47 | 13.1, 12.9, 12.9 | 6.6, 5.3, 4.4 |
| `--rate-scale 14`, one run | 9 | 114 | 37 / 500 | 11.9 | 45 |
| `--rate-scale 20`, one run, 27,922 failed | 0 | 26,345 | | 5.4 | 24,248 |
| `herd.json` | 34, 113, 26 | 10.7, 12.0, 10.7 | 11.2, 11.7, 10.7 / | 15.2–15.4 | 420, 424, 242 |

| Fault in `herd.json` | Longest read | Unaffected read p99 | Catalog requests |
| --- | --- | --- | --- |
| Kill | 1,358, 1,134, 1,129 | 266, 142, 141 | 5,492, 4,013, 4,028 |
| Pause | 1,682, 1,711, 1,811 | 8.3, 8.3, 8.6 | 1,899, 1,904, 1,904 |
| Cold start | 1,535, 1,938, 1,092 | 1,122, 1,376, 770 | 7,063, 6,936, 5,762 |

The kill's p99 is above the 74 ms of the single run of 0.1.0. Local runs of 22a2969 on a shortened workload gave 98 to 191 ms, so a regression is neither shown nor excluded. Get p99 in `scan-churn.json` and `backlog.json` is 0.2 to 0.4 ms above that release's single runs, probably from the minimum of two processors.

In `getbench`, an echo cost 14.0, 12.5 and 12.6 µs, and a get 16.7, 16.2 and 16.5. Both are cheaper than before, the echo more so.

## Further figures published with 0.2.0

Six idle servers and three coordinators used 0.18 cores. Rows of sparse text took 136 stored bytes, and HBase was not measured on them.

### The cost of a request

`go run ./internal/testing/getbench` saturates one server from 4,000 connections. A cached get costs 1.19, 1.30 and 1.31 times the CPU of an echo in three rounds, against a target of 1.3, and allocates nothing. TLS adds 4 to 10 µs a request. An idle connection holds about 12 KiB, or 22 KiB with TLS, estimated from a heap profile.

### Other calls

`go test ./internal/testing/integration -run '^$' -bench . -benchtime 250ms`: the Go client and three servers. Medians of three runs at 3f7e419.

| Call | Result |
| --- | --- |
| One hot row, 256 callers | 176,000 gets, 53,000 puts or 42,000 increments a second |
| Batch of 1,000 rows; of 1,000 increments of one row | 9.5 ms; 14 ms |
| Multi-get of 100 rows, cached; uncached | 0.6 ms; 2.8 ms |
| Reverse scan of 10 rows | 0.14 ms |
| Scan of 20,000 rows: eight columns; one; keys only | 4.3 ms; 4.6 ms; 2.8 ms |
| Delete a range of 1,000 regions | 52 ms |
| 20,000 `StartGet` calls from one goroutine | 526 ms, one system call each; use `MultiGet` |

After a failover onto a cold cache (`workloads/cold-failover.json`), get p99 is back at its calm 0.9 ms in the third second, and unaffected reads have a p99 of 2.1 to 2.6 ms.

### Against Pebble

`go run . -duration 100ms -rounds 15` in [peers/pebble](../peers/pebble/README.md): one thread, a million rows, one packed value per row for Pebble. Pebble's time over regiondb's, in three runs at 5157463.

| Case | Speed-up | Target |
| --- | --- | --- |
| Get, 1 file | 2.3 | 2 |
| Get, 31 files with deletes | 8.4–10.8 | 5 |
| Scan, 1 file | 4.0–4.6 | 2 |
| Scan, 31 files with deletes | 2.7–3.1 | 2 |
| Newest of 1,000 versions | 1.5–1.6 | |
| 10 of 200,000 columns | 0.91–0.95 | |
| A row updated two columns at a time | 0.56–0.66 | |

The last row is slower because regiondb merges the update at each read, whereas the Pebble driver rewrites the row at each write.

### A backlog of files

`workloads/backlog.json`, with compaction held. The servers' time in the engine per call, in µs, as medians of three runs at d67b5f0. The target is twice the control. A region with 12 or more files merges them in memory, within 12% of the engine's memory. These regions had 8 MB; the result [did not hold](merged-backlog.md) at 500 MB, and that mechanism is removed.

| Files | Get | Newest reading | Scan page |
| --- | --- | --- | --- |
| Control | 15.6 | 22.8 | 743 |
| 32 | 12.3 | 20.4 | 521 |
| 64 | 11.7 | 19.9 | 584 |
| 128 | 9.0 | 15.3 | 505 |

Over 30 minutes of overwrites, deletes and expiry with compaction on, get latency, sources per read (1.08) and file size stay flat. That is the engine alone: `go test ./internal/storage/region -run Soak -soak 30m -timeout 40m`. Reading past a million deleted rows takes 62 pages of 6 to 8 ms, and under 2 µs once the engine has compacted them, about 3.5 s later (`-bench ScanPastDeletes`, on a shared machine).

### Data larger than memory

`workloads/larger-than-memory.json`: ten times the budget of 256 MiB, without the page cache. One run at 4fe2645; the first two rows at d67b5f0.

| Measure | Result | Target |
| --- | --- | --- |
| Disk reads per uncached get | 1.0 | about 1 |
| Uncached get p99 | 1.2 ms | |
| Cached get p99, alone and beside heavy scans | 1.07 ms, 1.54 ms | at most double |
| Peak memory, load and recovery included | 243 MiB | 256 MiB |

### One deep server

`workloads/deep-server.json` at 5c9b2b4: a four-core, 16 GiB machine owns 133 regions with 100 million rows of 200 bytes, in 13 GB of files, without the page cache. The disks did not hold 330 million.

| Measure | Result |
| --- | --- |
| Resident memory | 4.7 GB, with the cache still filling |
| Uncached get inside the server, during compaction | 95% under 2 ms, p99 between 4 and 8 ms. The target of p99 within 2 ms is **missed**; compaction shared the disk |
| Write amplification | 1.7, with 4 GB of compaction still due |
| Time to open its regions after a kill | 1.6 s on three other servers (40 million rows, one shared machine). 16 s on the separate machines, where only two were left and refused all writes |

### Sixty machines

These figures are from d4908e4 to a0e5f94:

- The largest history was 183 million rows (18.5 GB), limited by loading time.
- After a power loss, all copies were rebuilt in 38 s, 30 of them the grace period. Read p99 stayed in its calm range.
- Killing the coordinator leader failed no read. In the next 5 s, read p99 was 26 ms and the longest read took 305 ms, no longer than in calm seconds.

| Servers | Cores per server at the main job's load | Highest load per server with read p99 within 50 ms |
| --- | --- | --- |
| 6 | 0.68 | 14,300 operations a second |
| 20 | 0.68 | 13,100 |
| 59 | 0.67 | 5,600 |
