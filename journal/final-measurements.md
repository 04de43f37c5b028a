# Final measurements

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
