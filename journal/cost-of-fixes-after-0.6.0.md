# The cost of the fixes after 0.6.0

**Result.** On the main job, the servers' CPU time and memory, the calm reads and the failover are within the spread of 0.6.0. The calm p99 of appends was about 0.6 ms higher in two of three pairs, and the median count of slow reads a third higher. Three runs cannot separate either from noise.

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
