# The baseline

Commit `220184f6c14f`, tagged `baseline`, is the first on which the whole system ran the benchmark. All figures are from an otherwise idle virtual machine with 32 AMD EPYC cores, which held six servers, three coordinators and the generators. No reply was wrong in any run.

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
