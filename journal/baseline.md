# The baseline

**Decision.** Failover is measured on `workloads/kobalt-aged.json`, against commit 30b9851, which is release 0.2.0 with correctness fixes and no work on speed. There, **a kill costs 1.5 s and 5,700 to 5,900 slow reads, and a pause 2.3 to 2.4 s and 8,500 to 9,700**. [Production depth](production-depth.md) has the same runs on later code.

## Problem

The figures published with 0.2.0 come from servers that are 40 s old, with about 330 MiB resident, 19 MiB of log and every block cached. A production server has 8 GiB resident and up to 256 MiB of log, and both lengthen a failover.

## Method

An otherwise idle virtual machine with 32 AMD EPYC cores held six servers, three coordinators and the generators. Steal time was 0.9 to 2.3 CPU-seconds per measured window. In all eleven runs no reply was wrong, no request failed, no failover was false, and the final scan matched. Times are in milliseconds, and a cell lists one value per run.

**The calm percentiles of 30b9851 are upper bounds.** Its generators busy-waited without yielding, which probably added 2 ms to the read p99 ([load-generator.md](load-generator.md#busy-waiting)). A lower p99 with a later generator shows no gain in the servers.

## Aged servers

Two runs of `kobalt-aged.json`, with its faults replaced by a 5 s `pause` at 15 s and a `kill` at 45 s. Both faults were in the same run. They hit different servers, server-3 and server-5, but the kill came after the cluster had already failed over once.

| | Pause | Kill |
| --- | --- | --- |
| Resident MiB | 7,876; 7,774 | 7,895; 7,891 |
| Unflushed log, MiB | 210; 199 | 206; 211 |
| Longest read | 2,396; 2,316 | 1,459; 1,531 |
| Longest write | 2,028; 2,087 | 1,404; 1,550 |
| Slow reads of the server's regions | 9,741; 8,480 | 5,676; 5,858 |
| Reads a second of those regions | 4,442; 3,944 | 4,682; 4,741 |
| Read p99 of the other regions | 114; 108 | 12; 17 |

| Whole run | |
| --- | --- |
| Load of 450 million rows through the log (10.5 GB stored), seconds | 362; 360 |
| 15 million aging writes, then filling the caches, seconds | 18 + 40; 21 + 39 |
| Slow reads | 20,324; 20,004 |
| Calm read p50 / p99 / p99.9 | 0.32 / 4.3 / 7.1; 0.32 / 4.4 / 7.2 |
| Calm append p99 | 9.5; 9.6 |
| Calm scan p99 | 16.5; 17.2 |
| Server cores | 5.85; 5.90 |
| Send lag p99 | 0.45; 0.45 |

About a quarter of the slow reads are not of a faulted server's regions, so a failover also delays the other servers. The cause was not examined.

## Young servers: 0.2.0 and 30b9851

Three alternating runs of `workloads/kobalt-tenth.json`, each commit with its own generator. At the kill, 30b9851's server had 234 to 246 MiB resident and 24 to 25 MiB of log.

| | 0.2.0 (e5c712c) | 30b9851 |
| --- | --- | --- |
| Generators | 1, with a timer | 3, busy-waiting |
| Send lag p99 | 0.62; 0.64; 0.64 | 0.38; 0.35; 0.37 |
| Load, seconds | 11.5; 9.2; 9.6 | 8.7; 9.3; 10.3 |
| Server cores | 4.68; 4.51; 4.78 | 4.74; 4.65; 4.67 |
| Longest read | 938; 869; 967 | 865; 915; 853 |
| Slow reads | 4,484; 6,007; 6,274 | 3,754; 3,960; 3,271 |
| Read p99 of the other regions | 4.3; 30; 50 | 4.1; 4.2; 4.0 |
| Calm read p50 | 0.41; 0.40; 0.42 | 0.25; 0.24; 0.24 |
| Calm read p99 | 1.22; 1.18; 1.22 | 3.54; 3.50; 3.36 |
| Calm read p99.9 | 2.5; 2.2; 2.3 | 6.1; 6.0; 5.9 |
| Calm append p99 | 4.4; 4.3; 4.5 | 8.1; 8.0; 7.8 |
| Calm scan p99 | 11.7; 11.8; 12.3 | 12.5; 11.0; 11.9 |

The ranges of load time, server CPU and outage overlap. The differences in latencies and slow reads cannot be attributed to the servers, because the generators differ too.

## Independent measurements of 0.2.0

A separate evaluation with its own generator reproduced the published outage, CPU and p99, and then went beyond their conditions. Most of its figures are from one to four runs on 12 shared cores. They were not repeated here.

| Area | Condition | Result |
| --- | --- | --- |
| Failover | Kill, 11 MiB of log | Suspected at 58 ms and replayed at 205, but the lease expires at 842; longest read 982 |
| | Pause, 11 MiB of log | Suspected at 1,523 ms; longest read 1,700 |
| | Kill, 7 GiB of ballast, 128 MiB of log | 2.35 s and 11,057 slow reads, which is more than the aged runs above |
| | From `SIGKILL` to closed sockets | 55 ms at 256 MiB resident, 411 at 2 GiB, 1,463 at 8 GiB |
| | Replay | 0.5 to 0.7 s for 128 MiB, 0.6 to 1.4 s for 240 MiB |
| | Slow reads of `kobalt-tenth.json`, idle machine | 4,487 to 6,529 at 220184f and 4,293 to 6,261 at 0.2.0: no gain |
| Slow server | Stopped for 40 of every 80 ms | It stays a log replica, so write p99 on three others goes from 5–9 to 42 ms |
| | One of 60, with 60 ms of delay and 3% loss | Not fenced in 25 s; cluster-wide p99 over 63 ms for gets and 160 for writes |
| Server CPU | Per operation | 67 µs a get, 414 a write, 137 in the mix |
| Depth | A quarter of `kobalt-deep.json`, idle machine, no compaction finished | Calm read p99 1.4 to 1.6 ms |
| | All of it, one run, contended host | Load 635 s; p99 87 ms during 47 compactions; longest read 3.6 s after a kill |
| | `backlog-deep.json`, one pair, contended host | Get p99 11 times the control's, scan p99 4.4 times |
| | About 50 files in small regions, with moves and a kill | Calm read p99.9 64 to 203 ms, cause unknown |
| | 32 files that do not fit the in-memory merge | 568 to 678 ns a scanned row, against 38 to 51 in the control |
| | Indexes and filters of a 570 MB region | 10 to 12 MB and 0.2 s to load; 1.5 GB for a production server |
| Bulk work | Repair | 60 MB/s a stream, or an estimated 50 minutes for 200 GB |
| | Import and restore | 320,000 rows a second, or 35 hours for 40 billion |
| 60 machines | `kobalt.json`, TLS, 3.3 GB | Calm read p99 87 and 108 ms, where an echo had 55 and 22; a kill 1.2 s, two at once 2.9 s, a partition 2 to 3 s |

## The first complete system

Commit 220184f is the first on which the whole system ran the benchmark. All figures are from an otherwise idle virtual machine with 32 AMD EPYC cores, which held six servers, three coordinators and the generators. No reply was wrong in any run.

`regiondb bench --workload workloads/kobalt-tenth.json`, calm latencies in milliseconds:

| Commit | Get p50 / p99 / p99.9 | Append p99 | Scan p99 | Slow reads | Longest read | Unaffected read p99 | Server cores | Generator cores, lag p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 220184f | 0.56 / 1.97 / 70.7 | 5.8 | 18.6 | 7,766 | 854 | 2.7 | 5.6 | 4.5, 0.95 |
| 220184f | 0.61 / 2.17 / 5.6 | 5.9 | 21.1 | 4,772 | 949 | 6.0 | 6.0 | 4.7, 1.1 |
| 220184f, busy host | 0.73 / 4.38 / 34.6 | 10.6 | 23.2 | 6,036 | 829 | 5.3 | 5.9 | 4.8, 2.4 |
| 3ad1bee | 0.31 / 0.93 / 8.2 | 4.3 | 12.7 | 7,300 | 952 | 16.1 | 4.6 | 2.6, 0.45 |
| 664b3c6, three runs | 0.9–1.2 / 10–33 / 17–68 | 13–36 | 15–31 | 23,264–73,937 | 919–981 | 28–33 | 4.5–4.7 | 1.7, 10–32 |

In 664b3c6 one goroutine of the generator sent every request and fell behind, so that row measures the generator. 731a1f0 changed that.

With `--rate-scale 10 --no-faults --duration 10s`, the baseline served 60% of the offered rate on 16.8 server cores. [server-capacity.md](server-capacity.md) has the later figures.
