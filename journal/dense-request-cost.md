# What a request costs on a dense server

**Decision.** The engine's share of the heap has huge pages, which are populated ahead of its growth. A takeover promotes all standbys at once, and wakes a held request only for its own region. Each connection kept its goroutine [until 0.6.0](event-loops.md), and the log its interval of 2 ms. **[The results](#results) have a shorter tail, but miss every target, and show no saving of the servers' CPU in the full workload.**

## Problem

[The first attempt](dense-servers.md) left `kobalt-dense.json --tls` at 78 µs an operation, where 9 cores permit 55.

*One server* below is a virtual machine with 8 AMD EPYC cores. One server of three gets a sixth of the dense load from 2,000 TLS clients, on 2.7 million cached rows, and its CPU time is read over 8 s. The machine's speed drifted by a tenth within the hour, so only alternating runs compare.

## Counts

At ce58265, for 27,500 operations a second, of which 6,700 are writes:

| | A second | For each operation |
| --- | --- | --- |
| `sendto`; `recvfrom` | 30,400; 38,600 | 1.1; 1.4 |
| `epoll_pwait`; `futex` | 9,100; 5,800 | 0.33; 0.21 |
| The log's `read`, `write`, `timerfd_settime` and AIO calls | 4,100 | 0.6 a write |
| Context switches | 10,000 to 11,500 | 0.4 |
| Page faults | 900 to 1,200 | 0.04 |

I expected the writes to cause most wake-ups. They do not: a replica has 2,200 switches a second, its idle ones included, and the reads' threads have the rest. The scheduler takes 16 to 20% of the samples, most of it to put a thread to sleep and to wake it.

The other cost is memory. A function that only follows one pointer, such as `xorNonceAEAD.Overhead`, has 0.4 µs a request. A chain of dependent loads over 1 GiB took 367 and 482 ns a load with small pages on two machines, and 268 and 272 ns with huge ones. A request is therefore about a hundred cache misses, spread evenly over the kernel, TLS and the engine.

## Huge pages

Three earlier entries found no gain. The one that collapsed a running heap had one run, in which this gain is within the noise.

| Option | Result |
| --- | --- |
| `MADV_COLLAPSE` of all mappings every 3 s | Beside two other servers, 7% less CPU in one run on a shared machine. In three on 8 cores, system time rose by more than user time fell. |
| The same, only for resident ranges that `PAGEMAP_SCAN` finds | Not run under load. A collapse blocks the process's page faults for 9.8 ms (median), while the host supplies the page, and for 2.0 ms if one was touched and freed just before. |
| **Advise a reserved range, and populate it ahead of the heap** (583add1) | 1.62 to 1.72 cores against 1.76 to 1.82 (one server, three alternating runs). Page faults fell from 1,300 a second to under 20. The read p99 is unchanged. |

The runtime maps its heap as it grows, so there is nothing to advise in advance. One object of the whole size, dropped at once, leaves the mapping behind. Each populated page then gets `MADV_NOHUGEPAGE`, so that what the runtime releases stays released.

- The first version used `make`. In one start of 14 the object began in used memory, and the runtime cleared all of it: 35 s and the whole budget. Fixed in 905c164.
- It also covered the whole budget. Peak memory under `BenchmarkCostlyLoad/256` rose by 5 to 40 MiB. With the engine's share only (bf5c9af), four loads peak at 248 to 251 MiB against 237 to 253, and `all_largest` at 293 against 260 (one run each).
- While the heap grows, populating takes 5% of the CPU, most of it the host's time.

## Event loops

Two epoll loops served all client connections. Each had a processor of its own, and kept it while it waited. A connection with a backlog or a large frame continued on a goroutine. Added in d8824f6, removed in f29ca99.

| One server, one run each | Goroutines | Loops |
| --- | --- | --- |
| Small pages, a prototype | 1.79, 1.81 | 1.46 |
| Huge pages | 1.52 | 1.38, 1.38 |
| Huge pages, while the host withheld over half a core | 1.75 | 1.60, 1.61 |
| Huge pages, a fifth of the load | 0.68 | 0.72, on a contended host |

So they save 8 to 19% on a busy server, and nothing on a calm one. The read p99 was 1.4 and 4.8 ms against 1.9. They are a second read path of 480 lines that the simulation does not run, and one blocked handler delays every connection of its loop. An event loop had been [ruled out](rpc-read-path.md) for this work, so they were removed. They are the largest saving that is left.

## The log's interval

Prototypes that were not committed switched between variants every 400 ms, for 24 s of one run. *Joining* sends a batch up to a quarter of the interval early if the owner's journal is about to sync a peer's.

| Variant | Four servers at the young load: cores | Disk writes a second | Three servers, one of them dense: cores |
| --- | --- | --- | --- |
| 2 ms | 2.47 | 9,300 | 2.15 |
| 2 ms, joining | 2.47 | 7,800 | 2.20 |
| 3 ms, joining | 2.26 | 5,700 | 2.06 |
| 4 ms | 2.29 | 5,900 | 2.09 |
| 4 ms, joining | 2.20 | 4,600 | 2.13 |

Joining saves syncs, but no CPU at 2 ms. An interval of 4 ms saves 7% at the young load and 3% at the dense one. It adds 1 ms to the median write and 2 ms to its tail, and halves the rate of a few writers in closed loops. Neither was kept.

## Processors

With two processors the server took 1.45 to 1.49 cores, and with three 1.62 to 1.72: an idle processor is woken for nearly every burst. The read p99 was 2.8 to 6.3 ms against 2.3 to 4.5 (three alternating runs). A rule that kept the third at this load was added in 367057a and removed in 3c25575, since only its cost was shown.

A request's path through the reader also lost four closures and a shared counter (9bfda34). They had 2% of the samples; the gain was not timed.

## The crash

Six servers with 4,000 regions and 2,000 clients ran at a twentieth of the load on 8 cores. A crash then saturates the machine for over 600 ms. The generators take half of that: a client applies 667 routes in 0.11 to 0.25 ms, probes, closes a connection and dials again. The routes were committed 125 to 202 ms after the fence, in two transactions.

| Change | Result |
| --- | --- |
| Promotions take no replay slot (bcb9a9b). Each group of 32 had read the log's state again, behind those transactions. | The last regions were recovered 259 and 315 ms after the fence, against 324 and 368 (two alternating runs). The longest reads overlap. |
| An opened region wakes only its own held requests (4087908) | Not timed. Before, each of 133 regions woke all of them. |

In two of those four runs no promotion ended before routes were committed, probably because its reads of the metastore waited for those writes. Sending the manifests and the log's state with the leader's request would remove both reads. It was not built.

## Results

Three alternating runs on an idle virtual machine with 32 AMD EPYC cores, with a final scan of 1 in 200 meters. Each commit used its own client and generator, which changed too, so the gain is not the servers' alone. No reply was wrong and no request failed.

| `kobalt-dense.json --tls` | ce58265 | 26ca1b8 | Target |
| --- | --- | --- | --- |
| Calm read p99, ms | 37.9, 7.6, 7.8 | 5.5, 5.4, 5.5 | 2.5 |
| Slow reads | 539,180, 92,418, 86,275 | 37,429, 26,469, 28,909 | 5,000 |
| Calm write p99, ms | | 19.3, 14.7, 15.6 | 12 |
| Longest read after the crash, ms | | 232, 190, 225 | 120 |
| Routes committed after, ms | 70, 88, 71 | 79, 48, 81 | |
| Get p99 in the crash's second; in the next, ms | | 90–116; 4–5 | Calm within 1 s |
| Server cores | | 12.3, 12.7, 12.7 | 9 |
| Generator cores | | 8.7, 8.8, 8.8 | 5 |
| Generators' send lag p99, ms | | 2.4, 2.7, 2.7 | |

The host was contended in the first run of ce58265. The script failed to read that commit's reports, so its empty cells are unknown. [Earlier runs](dense-servers.md#results) had 12.7 to 13.0 server cores, so the 7% of one server is **not shown** here; that was not traced. The send lag alone is as long as the target for reads. Single seconds in the 30 after the crash had a p99 of up to 46 ms. In a run on a shared machine, the servers flushed 1,500 memtables in 40 s with a crash, which may be the cause.

| `kobalt-tenth.json` for 10 s, without faults | ce58265 | 26ca1b8 | Target |
| --- | --- | --- | --- |
| Server cores | 4.40, 3.75, 3.72 | 3.87, 3.58, 3.52 | 3.2 |
| Read p99, ms | 1.00, 0.92, 0.90 | 0.96, 0.82, 0.78 | No worse |

Each pair favors the later commit, but the ranges overlap.

**The whole job on six servers** (8,000 regions, 4,000 clients, 10 million rows) again ended early, because a generator could not keep up. At these costs it needs over 40 cores.
