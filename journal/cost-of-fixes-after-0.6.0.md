# The cost of the fixes after 0.6.0

**Result.** [Confirmed reads](bug-K25-suspend.md) are the one large cost: at the main job's load they [double the servers' CPU time and the read p99](#the-release), and nearly triple the median. Without them, the servers' CPU time and memory, the calm reads and the failover are within the spread of 0.6.0. The calm p99 of appends was about 0.6 ms higher in two of three pairs, and the median count of slow reads a third higher. Three runs cannot separate either from noise.

## Method

`regiondb bench --workload workloads/national-slice.json --tls --sample-final-scan 200` on an idle machine with 32 cores, three alternating runs, each side with its own generator and client. The sides are 0.6.0 and 9adeb96f. That commit has the authorization before each handler, the admission of replays, the origin of timestamps and the guard of the metastore's history. The host delayed the first run of 0.6.0 by 12 CPU seconds, and the others by about 1.

| Figure | 0.6.0 | 9adeb96f |
| --- | --- | --- |
| Servers' cores | 12.05, 11.55, 11.54 | 11.69, 11.52, 11.63 |
| Peak resident MiB | 5,584, 5,724, 5,730 | 5,739, 5,548, 5,720 |
| Calm p99 of single-row reads, ms | 2.62, 1.55, 1.53 | 1.81, 1.53, 1.62 |
| Calm p99 of appends, ms | 12.35, 9.86, 9.60 | 10.62, 10.49, 10.30 |
| Calm p99.9 of appends, ms | 23.2, 14.0, 13.2 | 17.7, 47.1, 15.0 |
| Longest read at the crash, ms | 37, 38, 37 | 40, 37, 44 |
| Longest write at the crash, ms | 49, 45, 41 | 69, 46, 50 |
| p99 of unaffected reads at the crash, ms | 5.3, 4.1, 3.6 | 12.9, 2.6, 4.7 |
| Slow reads of 10 million | 13,131, 4,058, 2,260 | 18,711, 5,378, 4,144 |

No request failed, and no reply was wrong.

## Through gateways

`regiondb bench --workload workloads/kobalt-tenth.json --api bigtable --duration 30s --no-faults`, by the same method, against f6f0c3e4. The servers took about 1.5% more CPU time; the rest is within the spread. SQL was not measured in this way.

| Figure | 0.6.0 | f6f0c3e4 |
| --- | --- | --- |
| Servers' cores | 3.94, 3.90, 3.91 | 3.97, 3.95, 3.98 |
| Gateways' cores | 7.65, 7.73, 7.82 | 7.72, 7.82, 7.98 |
| p99 of single-row reads, ms | 8.6, 6.7, 5.6 | 8.3, 5.6, 5.0 |
| p99 of appends, ms | 14.5, 11.5, 10.6 | 13.4, 10.4, 9.6 |

## The later fixes

The first method again, from 1b17fab5 to 9ff5de72. That covers the fixes for slow coordinators, memory, mounts, purges and relays. Both generators use the Go client's default rows, so the figures are not comparable with the first table. The host delayed the first run of 1b17fab5 by 1,040 CPU-seconds, and the others by under 10.

| Figure | 1b17fab5 | 9ff5de72 |
| --- | --- | --- |
| Servers' cores | 11.06, 11.94, 12.13 | 11.59, 12.05, 11.98 |
| Peak resident MiB | 5,244, 5,842, 5,428 | 5,548, 5,598, 5,691 |
| Calm p99 of single-row reads, ms | 85.5, 3.84, 3.92 | 3.52, 4.51, 4.54 |
| Calm p99 of appends, ms | 114, 14.0, 14.1 | 14.1, 15.5, 16.3 |
| Longest read at the crash, ms | 206, 34, 43 | 51, 41, 42 |
| Slow reads of 10 million | 2,724,626, 18,396, 24,920 | 17,357, 21,274, 14,224 |

No request failed, and no reply was wrong. In the two undisturbed pairs, the calm p99 was 0.6 ms higher for reads and about 2 ms for appends; two pairs cannot separate that from noise. [Confirmed reads](bug-K25-suspend.md) were off.

## The release

Nodes of 0.6.0 against those of 14d4ae59, which has confirmed reads. Both had the generator of 14d4ae59, through `--upgrade-from`. Three alternating runs each on a machine with 32 cores. The host withheld whole cores from five of the twelve runs of 60 s, so their latencies measure the host. The later commits bound held replies, and change the balancer, the forced start, the overlay above 200 servers and `import`; they were not measured.

| `kobalt-tenth` | 0.6.0 | 14d4ae59 |
| --- | --- | --- |
| Cores that the host withheld | 0, 4.5, 0 | 0, 0, 4.8 |
| Servers' cores | 3.78, 4.60, 3.36 | 7.00, 6.81, 7.17 |
| Peak resident MiB | 457, 451, 432 | 464, 460, 474 |
| Median get, ms | 0.21, 0.36, 0.17 | 0.61, 0.58, 1.25 |
| Calm read p99, ms | 1.07, 4.83, 0.79 | 1.85, 1.74, 4.64 |
| Calm append p99, ms | 5.3, 15.6, 4.3 | 4.4, 4.1, 8.5 |
| Longest read at the crash, ms | 20, 33, 12 | 13, 16, 27 |
| Slow reads of 1.5 million | 67, 639, 8 | 12, 24, 576 |
| Longest read with a silent machine, in separate runs of 9 s, ms | 73, 62, 99 | 71, 68, 75 |

| `national-slice --tls` | 0.6.0 | 14d4ae59 |
| --- | --- | --- |
| Cores that the host withheld | 0.5, 0.3, 7.9 | 8.0, 0, 4.0 |
| Servers' cores | 11.87, 11.73, 7.41 | 7.67, 12.43, 10.43 |
| Peak resident MiB | 5,202, 5,504, 5,575 | 5,989, 5,661, 5,414 |
| Median get, ms | 0.68, 0.66, 155 | 173, 1.50, 21.9 |
| Calm read p99, ms | 6.05, 5.44, 1,163 | 2,097, 6.50, 111 |
| Calm append p99, ms | 19.8, 17.7, 889 | 852, 11.0, 126 |
| Longest read at the crash, ms | 51, 52, 4,188 | 2,513, 54, 338 |
| Slow reads of 10 million | 57,355, 38,066, 9,762,414 | 9,991,411, 28,355, 8,625,742 |

No request failed, no reply was wrong, and there was no false failover at a crash. The national slice has only one undisturbed run of the new nodes, so it shows no range. With eight cores withheld, both releases were overloaded alike.
