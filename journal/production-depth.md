# The whole workloads at production depth

**Result.** [In release 0.3.0](#release-030), on aged servers and on 500 MB regions, the longest read is 21 to 58 ms after a kill and 418 to 486 ms after a pause. An aged run with both has about 2,100 slow reads, where [the baseline](baseline.md) had 20,000. One run on a contended host had 133 ms after the kill and 7,875 slow reads. The calm tail on 500 MB regions misses its targets.

## Problem

Standbys, the supervisor, datagram heartbeats and the faster merge were each measured on a shortened workload. These runs use the whole files, with all of those changes together.

## Method

An otherwise idle virtual machine with 32 AMD EPYC cores held six servers, three coordinators and three generators. In all 18 runs before the last section no reply was wrong, no request failed, no failover was false, and the final scan matched. That scan covered a tenth of the meters in the first aged and the first deep run, and all rows in the others. Times are in milliseconds, and a cell lists one value per run.

## Aged servers and deep regions

At 2833933, alternating. As in the baseline, the files' faults were replaced by a 5 s `pause` at 15 s and a `kill` at 45 s. In the aged runs these hit server-3 and server-5. In the deep runs both hit server-5, so the killed server had held its regions for at most 25 s.

| | Aged: pause | Aged: kill | Deep: pause | Deep: kill |
| --- | --- | --- | --- | --- |
| Resident MiB | 6,200; 6,243; 6,246 | 7,168; 7,191; 6,530 | 828; 837; 798 | 978; 956; 973 |
| Unflushed log, MiB | 253; 254; 242 | 254; 258; 259 | 19; 19; 19 | 4; 4; 4 |
| Longest read | 465; 451; 461 | 48; 52; 37 | 451; 473; 464 | 23; 23; 24 |
| Longest write | 465; 446; 456 | 50; 57; 40 | 456; 486; 467 | 25; 24; 27 |
| Slow reads of the server's regions | 2,013; 1,870; 1,974 | 133; 179; 105 | 1,933; 1,841; 1,701 | 38; 58; 52 |
| Reads a second of those regions | 4,340; 4,322; 4,442 | 4,420; 4,763; 4,589 | 4,629; 4,013; 3,861 | 4,054; 3,982; 4,253 |
| Read p99 of the other regions | 5.0; 2.1; 2.0 | 1.5; 2.0; 2.0 | 1.4; 3.6; 1.1 | 1.1; 1.1; 1.2 |
| Catalog requests of 400 clients | 467; 451; 459 | 486; 480; 472 | 462; 465; 470 | 400; 400; 400 |

| Whole run | `kobalt-aged.json` | `kobalt-deep.json` |
| --- | --- | --- |
| Load, seconds | 65; 62; 63 | 68; 65; 63 |
| One stored copy, GB | 9.6 | 9.5 |
| Slow reads, of 1.5 million | 2,551; 2,221; 2,195 | 1,989; 2,299; 1,803 |
| Calm read p50 | 0.27; 0.25; 0.25 | 0.26; 0.29; 0.25 |
| Calm read p99 | 3.25; 1.94; 1.53 | 1.06; 2.62; 1.15 |
| Calm read p99.9 | 7.4; 5.1; 3.8 | 2.7; 6.6; 3.8 |
| Get p99 of the worst calm second | 5.3; 4.7; 3.6 | 2.1; 10.5; 5.7 |
| That over the calm get p99 | 1.6; 2.5; 2.4 | 1.9; 3.9; 4.9 |
| Calm append p99 | 9.2; 6.5; 5.8 | 4.5; 9.9; 4.8 |
| Calm scan p99 | 24.1; 17.5; 15.3 | 15.0; 18.2; 14.3 |
| Server cores | 5.60; 4.98; 5.01 | 4.55; 4.73; 4.30 |
| Peak resident MiB | 7,765; 7,863; 7,873 | 1,002; 1,000; 1,002 |
| Flushes | 921; 966; 923 | 123; 115; 111 |
| Compactions; their MB | 27; 25; 29 and 308; 273; 332 | 0; 0; 1 and 0; 0; 0.1 |
| Send lag p99 | 0.08; 0.07; 0.15 | 0.19; 0.75; 0.17 |
| Steal time, CPU-seconds | 0.8; 0.5; 0.6 | 1.4; **53**; 2.5 |

- The host was contended in the second deep run. The other two also miss the p99 of 1 ms, and the third misses the p99.9 of 3 ms and has a second at 4.9 times the calm p99. That second was not traced.
- In the second and third aged runs, each second's get p99 was about 1 ms until second 8 and mostly 1.4 to 2.4 ms afterwards. The logs reach their cap near that time, so continuous flushing is the probable cause. It was not isolated. Neither was the first run's 3 to 5 ms, which steal time does not explain.
- The calm p99 shows no gain over the baseline, whose generator added about 2 ms.
- The baseline's servers had 7,800 MiB resident and 200 MiB of log at their faults. These had less memory and more log.
- Every run's longest calm append took 451 to 487 ms, and one calm get 449. They were probably in flight when the pause began: a fault's window holds only requests scheduled after its start.
- No window had a compaction of a whole 500 MB region, or a full cycle of flushes.

## A backlog on deep regions

`backlog-deep.json` at d2a3f09, alternating with the same file without `backlog`. Moves and failovers of these regions were not part of the runs.

| | Control, 3 files | Backlog, 35 files | Ratio within a pair |
| --- | --- | --- | --- |
| Get p99 | 1.57; 1.38; 1.42 | 1.70; 1.61; 1.53 | 1.08; 1.17; 1.08 |
| Newest reading p99 | 1.26; 1.17; 1.18 | 1.46; 1.33; 1.29 | 1.16; 1.14; 1.09 |
| Status p99 | 1.29; 1.14; 1.14 | 1.40; 1.35; 1.26 | 1.09; 1.18; 1.11 |
| Read p99.9 | 3.4; 3.0; 2.8 | 3.4; 3.6; 3.2 | |
| Scan p50 | 12.7; 12.4; 12.6 | 19.1; 18.3; 18.3 | 1.50; 1.48; 1.45 |
| Scan p99 | 24.7; 20.4; 19.2 | 36.1; 42.0; 35.3 | 1.46; **2.06**; 1.84 |
| Slow reads, of 750,000 | 2; 2; 0 | 0; 71; 3 | |
| Sources per read | 1.16 | 1.29 | |
| Server cores | 4.44; 4.23; 4.48 | 4.38; 4.36; 4.50 | |
| Peak resident MiB, of 512 | 488; 485; 490 | 496; 499; 495 | |
| Load, seconds | 19; 17; 16 | 27; 28; 27 | |
| Send lag p99 | 0.08; 0.07; 0.15 | 0.07; 0.13; 0.13 | |
| Steal time, CPU-seconds | 1.9; 0.6; 0.4 | 0.3; 0.3; 0.2 | |

## Young servers, calm and throttled

`kobalt-tenth.json` at d2a3f09, alternating: 15 s without faults, and 35 s with a 25 s `throttle` at 5 s. The second column's percentiles include the throttle.

| | No fault | Throttle |
| --- | --- | --- |
| Slow reads | 0; 0; 0 | 2,267; 3,321; 1,961 |
| Those of the throttled server's regions | | 2,260; 3,320; 1,960 |
| Seconds until the get p99 is under 1.5 ms again | | 2; 2; 2 |
| Longest read and write in the first 5 s | | 48; 66; 49 and 75; 97; 54 |
| Read p99 of the other regions | | 1.3; 1.5; 1.3 |
| Read p50 | 0.21; 0.22; 0.22 | 0.23; 0.22; 0.24 |
| Read p99 | 0.84; 0.91; 0.92 | 2.06; 1.60; 1.50 |
| Read p99.9 | 2.4; 2.6; 2.5 | 31; 36; 28 |
| Append p99 | 4.1; 4.3; 4.4 | 17; 26; 26 |
| Scan p99 | 10.9; 9.5; 10.3 | 12.9; 13.4; 12.7 |
| Server cores | 3.64; 3.88; 3.77 | 4.09; 3.80; 4.06 |
| Peak resident MiB | 250; 248; 256 | 476; 480; 454 |
| Send lag p99 | 0.13; 0.19; 0.08 | 0.08; 0.07; 0.08 |
| Steal time, CPU-seconds | 0.1; 0.1; 0.2 | 2.0; 0.3; 0.4 |

The [append p99 near 9 ms](asynchronous-journal.md#against-020) of an earlier generator did not recur in the calm runs.

## Release 0.3.0

Standbys now load the indexes of large files only after promotion, so the runs with a pause and a kill were repeated, alternating, on the code of 76563fb. The faults hit the same servers. The final scans covered a tenth of the meters. The young runs, 15 s without faults and with a whole final scan, are of 140dae7. In all nine no reply was wrong, no request failed, no failover was false, and the final scan matched.

| | Aged: pause | Aged: kill | Deep: pause | Deep: kill |
| --- | --- | --- | --- | --- |
| Resident MiB | 6,037; 6,120; 6,011 | 6,213; 6,545; 6,439 | 670; 718; 680 | 867; 971; 926 |
| Unflushed log, MiB | 257; 250; 251 | 255; 252; 258 | 19; 19; 19 | 4; 4; 4 |
| Longest read | 418; 454; 449 | 58; 44; 133 | 454; 433; 486 | 21; 31; 22 |
| Longest write | 422; 451; 450 | 56; 46; 132 | 447; 434; 487 | 21; 32; 24 |
| Slow reads of the server's regions | 1,741; 1,969; 1,650 | 174; 147; **1,320** | 1,887; 1,684; 1,839 | 45; 75; 46 |
| Reads a second of those regions | 4,322; 4,442; 3,918 | 4,738; 4,829; 4,827 | 4,261; 4,013; 4,033 | 4,525; 4,153; 4,119 |
| Read p99 of the other regions | 2.24; **3.31**; 1.90 | 1.57; 1.65; **18.8** | 1.25; 1.26; 1.30 | 1.04; 1.88; 1.10 |
| Catalog requests of 400 clients | 473; 473; 461 | 481; 477; 472 | 452; 460; 455 | 400; 400; 400 |

| Whole run | Young | Aged | Deep |
| --- | --- | --- | --- |
| Load, seconds | | 69; 68; 76 | 72; 80; 82 |
| Slow reads | 0; 0; 0 | 2,021; 2,150; 7,875 | 1,960; 1,789; 1,989 |
| Calm read p50 | 0.22; 0.24; 0.20 | 0.25; 0.29; 0.47 | 0.25; 0.29; 0.27 |
| Calm read p99 | 0.95; 1.00; 0.78 | 1.58; 1.70; 5.92 | 1.02; 1.36; 1.11 |
| Calm read p99.9 | 2.6; 2.9; 2.2 | 4.9; 3.7; 11.4 | 2.7; 3.1; 2.6 |
| Get p99 of the worst calm second | 1.19; 1.32; 0.94 | 3.5; 3.5; 14.0 | 1.7; 3.1; 1.7 |
| That over the calm get p99 | 1.3; 1.3; 1.2 | 2.2; 2.1; 2.4 | 1.6; 2.3; 1.5 |
| Calm append p99 | 4.38; 4.51; 3.89 | 6.4; 6.4; 19.6 | 4.3; 5.3; 4.5 |
| Calm scan p99 | 10.4; 9.7; 9.0 | 23.7; 15.3; 37.4 | 12.2; 14.5; 12.6 |
| Server cores | 3.82; 3.97; 3.67 | 5.04; 5.35; 6.27 | 4.37; 4.92; 4.55 |
| Peak resident MiB | 261; 257; 259 | 7,029; 6,754; 6,923 | 1,012; 1,009; 1,002 |
| Flushes | | 884; 914; 880 | 108; 118; 118 |
| Compactions | | 0; 4; 1 | 0; 0; 0 |
| Send lag p99 | 0.22; 0.09; 0.18 | 0.15; 0.30; 2.34 | 0.07; 0.11; 0.08 |
| Steal time, CPU-seconds | 0.3; 0.9; 0.1 | 0.8; **26**; **202** | 0.6; 7.2; 0.5 |

- The failovers' ranges overlap the earlier ones. The deep load is slower, 72 to 82 s against 63 to 68; the cause was not traced.
- Each deep run requests one compaction of a 500 MB region, and each time the call ended with an unknown outcome. Either a fault or the benchmark's timeout could cause that; the rest of the error was not recorded. No such compaction completed in the earlier runs either.
