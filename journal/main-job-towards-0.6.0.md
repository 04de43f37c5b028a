# The main job after sorted file 4, the event loop and the activation

**Result.** At ten times the load, the new servers have about two fifths of 0.5.0's slow reads, and take a tenth less CPU. The targets are a tenth and a half. At the brief's load they have a fifth of the slow reads, and the longest read at a crash takes 18 ms.

Each comparison alternated on an otherwise idle virtual machine with 32 AMD EPYC cores. No reply was wrong, no request failed, and no server was fenced falsely. In a run marked *, the host withheld 69 or 161 CPU-seconds, so the ratios above omit it.

## Ten times the load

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

## The brief's load

`regiondb bench --workload workloads/kobalt-tenth.json`, each side with its own generator and client.

| | 0.5.0 | db37ffee | Target |
| --- | --- | --- | --- |
| Slow reads | 5,591*; 175; 161 | 38; 35; 34 | A quarter |
| Longest read at the crash, ms | 43*; 38; 31 | 17.7; 18.3; 18.5 | 15 |
| Calm read p99, ms | 6.9*; 1.18; 1.18 | 0.91; 1.02; 0.93 | |
| Server CPU for an operation, µs | 141*; 120; 119 | 117; 123; 114 | |

## What limits it now

1. **The crash's second has about four fifths of the slow reads.** Only about a third of those are of the failed server's regions, so the survivors and the generators delay the others. That is not traced.
2. **Collections** cause nearly all calm ones, in bursts of 200 to 4,000 reads and up to 44 ms. The largest coincide with the flushes 5 to 10 s after the crash.
3. **The CPU** is [spread over the sockets, the engine and routing](event-loops.md), so no single change halves it.
