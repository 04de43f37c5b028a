# The main job on the way to 0.6.0

**Result.** At the brief's load, the release has under a tenth of the slow reads of 0.5.0, and 12 to 13 ms at a crash, which meets both targets. At ten times the load, on a calm host, it has under a third of the calm p99s and a seventh of the longest read at a crash. **Three targets are missed there:** it has a fifth of the slow reads instead of a tenth, 7 to 12% less server CPU instead of half, and 127 to 140 ms with a silent machine instead of 100. [Aged servers](#aged-servers) with a crash and a silent machine had half of the slow reads at an earlier commit.

Each comparison alternated on an otherwise idle virtual machine with 32 AMD EPYC cores. In the completed runs no reply was wrong, no request failed, and no server was fenced falsely. In a run marked *, the host withheld over 20 CPU-seconds. The machine differs between comparisons, and 0.5.0's own slow reads range from 78,000 to 162,000 without that mark, so only figures of one table compare.

## The final comparison

Each side had its own generator and client. All 18 runs completed, with no false failover, failed request or wrong reply. The later sections are of earlier commits.

`regiondb bench --workload workloads/national-slice.json --tls --sample-final-scan 200`:

| | 0.5.0 | fc70b476 | Target, for each pair |
| --- | --- | --- | --- |
| Slow reads of 10 million | 3,071,212*; 129,068; 95,323 | 343,676*; 21,782; 19,721 | A tenth: **missed**, with 11, 17 and 21% |
| Those of the crash's second | 129,167*; 51,080; 49,472 | 37,688*; 16,276; 17,020 | |
| Calm read p99, ms | 89.6*; 8.7; 6.6 | 78.3*; 2.5; 1.6 | A third: met in the two unmarked pairs |
| Calm append p99, ms | 342*; 41.7; 35.1 | 103*; 13.2; 10.0 | A third: met |
| Longest read at the crash, ms | 746*; 434; 440 | 88*; 60; 48 | A quarter: met |
| Server CPU for an operation, µs | 57.7*; 60.2; 60.9 | 53.8*; 55.8; 53.4 | Half: **missed** |
| Generator CPU for an operation, µs | 59.5*; 51.6; 50.7 | 51.8*; 50.4; 47.7 | |
| p99 of the generators' lag, ms | 15.0*; 2.8; 2.2 | 4.2*; 0.39; 0.31 | |
| Peak resident memory, MiB | 7,980*; 8,052; 8,050 | 5,316*; 5,922; 5,809 | |
| CPU-seconds withheld in the measured 60 s | 91; 5.6; 1.0 | 35; 2.4; 0.5 | |
| Seconds that the virtual CPUs waited for the host, with the preload | 212; 14; 1.5 | 69; 6.5; 1.0 | |

The host was contended in the first pair, so only two pairs are valid. 0.5.0 was limited by its generators, so the gain is that of servers, clients and generators together. The crash's second alone has 13 and 18% of 0.5.0's slow reads, which is over the target. Nearly all other slow reads came in the next seconds, or in three bursts of 1,831 to 2,732, each on one server in a second in which it collected garbage.

The same with a silent machine: ten readings a meter, a warm-up of 15 s, and 8 s with a `pause` from second 3 to the end.

| | 0.5.0 | fc70b476 | Target |
| --- | --- | --- | --- |
| Longest read, ms | 796; 521; 367 | 127; 130; 140 | 100: **missed** |
| Slow reads of 1.33 million | 165,173; 76,409; 51,491 | 28,325; 21,518; 22,128 | |
| Those of the fault's second, by the timeline's own count | 95,097; 70,218; 49,083 | 24,727; 21,512; 22,138 | |
| Read and append p99 of the 3 s before it, ms | 12.7, 40.7; 9.5, 35.3; 4.3, 12.9 | 2.4, 10.1; 1.7, 9.3; 1.6, 7.7 | |
| Server and generator CPU for an operation, µs | 56, 57; 55, 55; 57, 54 | 51, 51; 51, 50; 51, 49 | |
| Peak resident memory, MiB | 2,775; 2,590; 2,708 | 2,847; 2,790; 2,785 | |
| CPU-seconds withheld in the measured 8 s | 5.5; 7.9; 0.6 | 1.1; 0.3; 0.2 | |

The host withheld more from 0.5.0's first two runs, so its third is the fair one. [The clients' work](failover-at-peak-load.md) stands in the way.

`regiondb bench --workload workloads/kobalt-tenth.json`, before each of those runs:

| | 0.5.0 | fc70b476 | Target |
| --- | --- | --- | --- |
| Slow reads of 1.5 million | 432; 154; 124 | 17; 11; 12 | A quarter: met |
| Those of the crash's second | 94; 112; 124 | 16; 11; 11 | |
| Longest read at the crash, ms | 29.7; 29.9; 30.0 | 12.6; 13.1; 12.1 | 15: met |
| Calm read p99, ms | 1.37; 1.00; 1.02 | 0.86; 0.82; 0.83 | |
| Calm append p99, ms | 6.1; 4.9; 5.7 | 4.5; 4.2; 4.4 | |
| Server CPU for an operation, µs | 118; 114; 110 | 115; 112; 110 | |
| Generator CPU for an operation, µs | 137; 132; 126 | 132; 130; 129 | |
| Peak resident memory, MiB | 505; 498; 470 | 437; 462; 427 | |
| CPU-seconds withheld in the measured 60 s | 1.6; 0.7; 0.5 | 1.1; 0.5; 0.4 | |
| Seconds that the virtual CPUs waited for the host, in both workloads | 46; 39; 3.6 | 8.1; 3.1; 1.5 | |

The gateway's CPU, the writes of one server, and a silent machine at this load were not part of this comparison.

## Ten times the load

`regiondb bench --workload workloads/national-slice.json --tls --sample-final-scan 200`, each side with its own generator and client.

| | 0.5.0 | bd7c8f9c | Target, against 0.5.0's third run |
| --- | --- | --- | --- |
| Slow reads of 10 million | Aborted*; 469,958*; 119,044 | 5,275,924*; 25,791; 4,612 | A tenth: met in one run |
| Slow gets in the crash's second | –; 65,531*; 40,575 | 124,859*; 12,648; 1,570 | |
| Calm read p99, ms | –; 16.9*; 7.6 | 309*; 2.0; 1.6 | A third: met in two runs |
| Calm append p99, ms | –; 65*; 40 | 344*; 11.1; 9.9 | A third: met in two runs |
| Longest read at the crash, ms | –; 596*; 336 | 1,243*; 52; 38 | A quarter: met in two runs |
| Server CPU for an operation, µs | –; 57.6*; 61.0 | 46.7*; 53.6; 53.6 | Half: missed |
| Generator CPU for an operation, µs | –; 55*; 52 | 60*; 49; 48 | |
| Peak resident memory, MiB | –; 8,068*; 8,120 | 5,806*; 6,327; 6,529 | |
| CPU-seconds withheld in the measured 60 s | –; 1.1; 1.4 | 208; 1.1; 0.5 | |
| Seconds that the virtual CPUs waited for the host, with the preload | 1,093; 269; 2.6 | 673; 4.3; 1.2 | |

The host was contended during the first three of the six runs, so this is less than three valid pairs. 0.5.0's first run aborted, because a generator sent every request over 250 ms late for 5 s. Its second run's contention may have ended before the measured window. Both of its completed runs were limited by the generators, whose lag had a p99 of 4.8 and 2.8 ms, against 0.35 and 0.32 in the unmarked runs of bd7c8f9c. So the gain is that of servers, clients and generators together.

The five worst seconds, as second: slow gets. The crash is at second 30.

| Run | All slow gets | Worst seconds |
| --- | --- | --- |
| 0.5.0, second* | 357,427 | 30: 65,531; 31: 25,213; 10: 10,454; 52: 9,226; 14: 9,140 |
| 0.5.0, third | 90,482 | 30: 40,575; 34: 7,933; 37: 5,756; 47: 3,516; 44: 2,968 |
| bd7c8f9c, first* | 4,009,539 | 1: 125,196; 30: 124,859; 26: 124,623; 27: 124,281; 23: 124,064 |
| bd7c8f9c, second | 19,631 | 30: 12,648; 53: 2,318; 31: 2,254; 45: 1,710; 4: 632 |
| bd7c8f9c, third | 3,501 | 30: 1,570; 39: 1,515; 36: 149; 29: 141; 4: 85 |

The silent machine and the sections from [the brief's load](#the-briefs-load) on were not measured again at this commit.

## What limited it at bd7c8f9c

1. **The crash's second** has 45 and 64% of the slow gets of the unmarked runs. What remains there is [the clients' own work](crash-herd.md#a-second-timeline), about 180 µs each, on generator threads that are three quarters busy. The same work puts 100 ms with a silent machine out of reach with these generators.
2. **One or two calm seconds** with 1,500 to 2,300 slow gets each have most of the rest. They were not traced. Such bursts coincided with collections before, but [a forced collection costs only 18 to 107 slow reads](collections.md#on-an-idle-machine) on a calm host, so a collection alone does not explain them.
3. **The CPU** is [spread over the kernel, the engine and the log](request-cpu.md), so no single change halves it.

## Ten times the load at 90fa69bf

`regiondb bench --workload workloads/national-slice.json --tls`, each side with its own generator and client.

| | 0.5.0 | 90fa69bf | Target |
| --- | --- | --- | --- |
| Slow reads of 10 million | 261,123*; 161,761; 109,613 | 26,200; 18,853; 20,067 | A tenth: missed |
| Slow gets in the crash's second | | 14,051; 13,668; 8,566 | |
| Calm read p99, ms | 12.9*; 9.9; 7.9 | 2.6; 1.9; 2.3 | A third: met |
| Calm append p99, ms | 57*; 54; 40 | 11.6; 10.4; 11.3 | A third: met |
| Longest read at the crash, ms | 363*; 407; 339 | 106; 131; 52 | A quarter: met in one run |
| Server CPU for an operation, µs | 61*; 61; 61 | 54.5; 54.3; 54.0 | Half: missed |
| Generator CPU for an operation, µs | 55*; 53; 53 | 51; 49; 49 | |
| Peak resident memory, MiB | 7,938 to 8,138 | 6,347 to 6,565 | |

0.5.0 was slower here than in [the earlier comparison](#after-sorted-file-4-the-event-loop-and-the-activation), against whose figures the read p99 would be about a half.

**An earlier commit did better, on another machine.** e504dc7e had 16,263, 7,722 and 5,599 slow reads and 67, 41 and 42 ms at the crash, against 49,959, 31,185 and 16,437, and 168, 187 and 75 ms, for cd21a5b4. The main changes between those two are [the clients' work at a failover](crash-herd.md) and [the memtable](request-cpu.md). Timed against each other, e504dc7e had 78,977, 24,879 and 22,502 slow reads and 122, 73 and 119 ms at the crash, and ab3b0656 had 25,428, 17,762 and 8,736, and 58, 58 and 52 ms. So that was the machine, and no regression.

**A silent machine.** The same for 35 s, with a pause from second 20 to 30:

| | 0.5.0 | ebdb67a0 | Target |
| --- | --- | --- | --- |
| Longest read, ms | 2,038*; 505; 447 | 198; 196; 122 | 100: missed |
| Slow reads, with those of the return | 2,269,171*; 194,041; 179,696 | 30,770; 45,841; 21,002 | |

**The floor of the CPU.** With `--echo`, the same rates and sizes cost 0.5.0's servers 38 to 40 µs, and those of 6ccb9b12 24.5 to 25.5. Half of 0.5.0's cost is 30.5 µs, so under this benchmark's generators the target leaves about 5 µs for all database work, which now takes 29.

## The brief's load

`regiondb bench --workload workloads/kobalt-tenth.json`, each side with its own generator and client.

| | 0.5.0 | 6ccb9b12 | Target |
| --- | --- | --- | --- |
| Slow reads | 444; 150; 195 | 23; 32; 28 | A quarter: met |
| Longest read at the crash, ms | 32; 30; 28 | 15; 17; 15 | 15: met in two runs |
| Calm read p99, ms | 1.34; 0.98; 0.95 | 0.94; 0.88; 0.81 | |
| Calm append p99, ms | 6.2; 4.7; 4.7 | 4.7; 4.6; 4.2 | |
| Server cores | 4.05; 3.59; 3.72 | 3.85; 3.66; 3.47 | |

## Aged servers

`regiondb bench --workload workloads/kobalt-aged.json --sample-final-scan 100`, each side with its own generator and client. The file was shortened to 50 s, and its fault replaced by a 5 s `pause` at 15 s and a `kill` at 40 s. They hit server-3 and server-5, each with 249 to 261 MiB of unflushed log. `kobalt-deep.json` was not run.

| | 0.5.0 | 74eea8e2 |
| --- | --- | --- |
| Slow reads of 1.25 million | 530; 524; 631 | 290; 254; 288 |
| Of the silent server's regions | 330; 330; 375 | 238; 219; 238 |
| Of the crashed server's regions | 167; 155; 153 | 43; 29; 42 |
| In calm seconds | 27; 26; 102 | 9; 3; 8 |
| Longest read with the silent machine, ms | 83; 101; 104 | 80; 71; 71 |
| Longest read at the crash, ms | 38; 34; 34 | 21; 18; 19 |
| Catalog requests of 400 clients at the crash | 480; 484; 491 | **558; 592; 547** |
| Calm read p99, ms | 1.66; 1.41; 1.46 | 1.31; 1.08; 1.17 |
| Calm read p99.9, ms | 4.0; 3.9; 4.4 | 3.7; 3.7; 3.8 |
| Calm write p99, ms | 6.8; 6.2; 6.4 | 6.2; 5.7; 5.9 |
| Server cores | 5.65; 4.97; 4.92 | 5.04; 4.53; 4.50 |
| Peak resident memory, MiB | 6,546; 6,573; 6,468 | 4,263; 4,354; 4,317 |
| Read from disk, GiB | 8.0; 8.0; 8.0 | 4.0; 4.0; 4.3 |
| Loading 450 million rows, s | 75; 73; 68 | 80; 60; 63 |
| Seconds that the virtual CPUs waited for the host, with the preload | 21; 2.6; 1.5 | 166; 1.4; 2.1 |

Only the catalog requests are worse, by a sixth, which was not traced. The silent machine now causes 82 to 86% of the slow reads. Its outage is about 50 ms longer than a crash's, which is the time to detect it.

## Writes of one server

Closed loops on 4,000 TLS connections, in thousands a second; six trials of 2 s each.

| Cores | 0.5.0 | 6ccb9b12 |
| --- | --- | --- |
| 1 | 32 to 42 | 40 to 51 |
| 4 | 74 to 91 | 129 to 144 |
| 8 | 78 to 91 | 187 to 220 |

Eight cores give 55% of eight times one core, and 75% of twice four. The target of 80% is missed. They are 90% busy, so the loss is the cost of a write, which grows from 21 to 36 µs.

## Overload and hot spots

Four servers with one core each. Five scripts ran side by side on separate cores.

| | cd21a5b4 | 56d0e4c8 |
| --- | --- | --- |
| Scans: capacity a second | 462; 462; 513 | 419; 421; 385 |
| Goodput at twice that | 32; 41; 7 | 441; 444; 396 |
| Goodput of batches at 1.5 times their capacity | 30%; 22%; 43% | 82%; 90%; 85% |
| The gets' p99 beside them, ms; target 50 | 2,200; 1,316; 2,769 | 569; 377; 244 |
| Regions on the server of a hot row | 8; 16; 16 | 1; 1; 1 |
| Longest get meanwhile, ms | 70; 96; 175 | 795; 936; 1,006 |
| Longest get at a crash with 8,000 regions a server, six runs, ms | 463 to 696 | 475 to 753 |

The capacity for scans of unflushed rows is 9 to 25% lower, which is not traced. On a busy machine, three of five crashes with 8,000 regions fell back to the reassignment in batches, and took 2.1 to 3.4 s, which [a longer wait](crash-herd.md#a-second-timeline) addresses.

## After sorted file 4, the event loop and the activation

### Ten times the load

`regiondb bench --workload workloads/national-slice.json --tls --sample-final-scan 20`. Both sides had the generator of ee0f61da, through `--upgrade-from`, so the difference is the servers'.

| | 0.5.0 | ee0f61da | Target |
| --- | --- | --- | --- |
| Slow reads of 10 million | 1,642,489*; 95,037; 77,829 | 45,649; 32,818; 19,756 | A tenth |
| Slow gets in the crash's second | 51,343*; 47,983; 40,680 | 28,178; 20,498; 11,500 | |
| Calm read p99, ms | 88.6*; 4.4; 4.6 | 3.2; 2.1; 2.3 | A third |
| Calm append p99, ms | 393*; 34; 27 | 12.7; 11.2; 10.9 | A third |
| Longest read at the crash, ms | 495*; 396; 313 | 178; 82; 60 | A quarter |
| Server CPU for an operation, µs | 61*; 63; 62 | 56; 56; 55 | Half |
| Peak resident memory, MiB | 8,049 to 8,152 | 6,179 to 6,831 | |
| Stored, GB | 6.9 | 3.8 | |

Sorted file 4 by itself (0c5117bb against 6f2649d6) halved the stored bytes, and raised the CPU from 60.0–60.3 to 61.5–61.7 µs. [The calm tail](calm-stalls.md#results) has the steps between. The loop and the activation were not timed by themselves on this machine.

### The brief's load

`regiondb bench --workload workloads/kobalt-tenth.json`, each side with its own generator and client.

| | 0.5.0 | db37ffee | Target |
| --- | --- | --- | --- |
| Slow reads | 5,591*; 175; 161 | 38; 35; 34 | A quarter |
| Longest read at the crash, ms | 43*; 38; 31 | 17.7; 18.3; 18.5 | 15 |
| Calm read p99, ms | 6.9*; 1.18; 1.18 | 0.91; 1.02; 0.93 | |
| Server CPU for an operation, µs | 141*; 120; 119 | 117; 123; 114 | |

With a paused server and a run of 30 s, the longest read took 90, 107 and 83 ms on 0.5.0, and 75, 78 and 73 at cd21a5b4.
