# Garbage collections beside requests

**Decision.** A worker of the event loop yields after it has started another, and a backlog stays in the loop's queue while workers are stalled. An idle connection has no goroutine. Flushes, log repairs and standby updates reuse their buffers. No allocation faults in a huge page. The block cache and the memtables are unchanged: they were already pointer-free, or nearly so.

## Problem

After [the event loop](calm-stalls.md) had removed most assists, bursts of up to 3,500 slow reads of `national-slice.json` still coincided with collections. The largest came 13 to 17 s after the crash. On virtual machines with four cores, a server whose heap grew stalled all reads for 100 to 190 ms.

## Method

*Busy* is a virtual machine with 32 Intel Xeon cores that ran other work. One server and its two replicas shared four cores. A generator on a fifth never slept, and sent the slice's mix to that server over 2,000 TLS connections. A prototype forced one collection every 250 to 400 ms, and changed the variant at random before each. It added 1 GB in 200,000 objects to the heap. A few collections have most of the slow reads, so the counts vary widely. *Idle* has 32 AMD EPYC cores.

## What a collection marks

| Busy, without load | CPU time of the mark, ms |
| --- | --- |
| 133 regions and their standbys | 14 |
| 1.3 million rows in memtables, with their request ids | 9 more |
| 2,000 TLS connections with a goroutine each | 35 more |
| The same without goroutines (77e903b4) | About 19 more |

A connection has 70 objects, most of them the peer's certificate and other state of `crypto/tls`. Under load, the whole mark fell from 44–54 ms to 35–43 (three alternating runs).

## Why requests waited

- **No processor steals.** Idle processors mark, and look only at their own queue, the global one and the poller. A new worker of the loop is in the queue of the worker that started it, which keeps its processor. So one worker served a load that needs two.
- **A goroutine for each callback.** A pause or a preempted thread makes the workers count as stalled. Each ready connection then got a goroutine. The runtime gives a goroutine no credit, and `crypto/tls` allocates for each record, so all had to assist. On the idle machine, the longest bursts had five to thirty times the usual scheduling delay.
- **The kernel.** Traces show request threads that wait 3 to 8 ms behind a marking thread, and pauses that last as long. That remains.

| Change (busy) | Reads over 10 ms, before | After |
| --- | --- | --- |
| The yield (7c1d4469); 25 collections each at 55,000 a second | 5,911; 4,529; 4,062 | 2,724; 1,212; 619 |
| The same; 72 collections | 11,969 | 131 |
| The same; 11 collections, while the variant without any had 5,285 | 3,528 | 275 |
| A worker passes the loop on before each callback; 100 and 140 collections at 70,000 a second | 4,346; 85 | 1,670; 1 |

Without a collection, the yield costs 0.2 ± 0.3 µs an operation. Without the added heap, three alternating runs of 30 collections had 29, 108 and 43 slow reads before, 16, 0 and 32 with the yield, and 530, 0 and 0 at 77e903b4.

## What allocates

A get allocates only 24 bytes in each call of `tls.Conn.Read`, and a write what the memtable and the request ids keep. In the 25 s after a crash, a survivor at a fifth of the load allocated 960 MB:

| Source | MB | Now |
| --- | --- | --- |
| Replies with the log's records, and the buffers that read them | 170 | Pooled (3cabfde5) |
| The buffers of a flush: blocks, key samples and chunks | 130 | Pooled |
| Preloading | 40 | Pooled |
| A feed's records | 12 | Kept while a quarter is used |
| Segments of the cache, memtables and request ids | 290 | Unchanged; they are live. |

A standby also decodes its records in place. The invariants build overwrites each released buffer, so the simulation fails if one is read later. The three survivors now allocate 592 to 614 MB in those seconds, against 752 to 963 (one run each, with other changes). The message of 3cabfde5 overstates the share of these buffers, which was about a third. Without a crash, the slice allocates 650 to 657 bytes an operation against 715 to 737 (idle, with the forced collections below, which empty the pools).

## Huge pages

A hypervisor that backs memory lazily takes 5 to 9 ms to supply a huge page. The whole range was advised, but at most 32 MiB were populated ahead, so a burst of allocations took those faults on the event loop. A heap grows into new memory just before a collection and after a failover, which would also explain why the bursts seemed to follow collections. That was not shown.

Since d280366a only the page that is being populated is advised, up to 128 MiB ahead. What the heap reaches first has small pages: after a fast load, 81 to 86% of a server's memory was huge, against 88 to 96%. The stalls on four cores were not measured again.

## On an idle machine

The slice with 24 readings a meter, for 20 s without a crash. Each server was made to collect every 2 s, which is 40 collections a run. Three alternating runs; the commits differ in other changes too, and da966e5d still had a goroutine for each callback. The host withheld 48 and 13 CPU-seconds in the first pair, and at most 3 in the others.

| | c595ca5f | da966e5d |
| --- | --- | --- |
| Slow reads of 3.3 million | 99,539; 4,277; 701 | 17,756; 1,555; 562 |
| Longest read, ms | 154; 30; 18 | 63; 42; 16 |
| Read p99, ms | 17.2; 4.6; 3.3 | 7.4; 3.0; 2.5 |
| Write p99, ms | 40; 15.1; 11.5 | 22; 13.4; 13.4 |
| Server µs an operation | 53.3; 53.7; 54.1 | 53.2; 52.8; 52.2 |
| `kobalt-tenth.json` for 8 s, as it is: read p99, ms | 0.92; 0.75; 0.84 | 0.77; 0.81; 0.82 |
| Its server µs an operation | 122; 113; 112 | 118; 114; 119 |

Each pair has fewer slow reads, but the ranges overlap. On a calm host a collection cost 18 to 107 slow reads even before, so a collection alone does not explain a burst of 3,500.

## What gained nothing

None of these was committed.

| Prototype | Result |
| --- | --- |
| Leaving the start to the runtime | 20,818 slow reads against 5,911. It starts so near the goal that requests assist. |
| The runtime's periodic kind of collection, which uses no idle processor; a collection without the sweep of `runtime.GC` | 2,435 and 2,712 against 1,212 at 55,000 a second. At 100,000 the former had 1,555 against 18,969, but its generator lagged. Both need the runtime's private functions. |
| A yield after each callback, or every 200 µs, during a collection | 726 and 9,838 against 131 |
| Kernel time slices of 0.1 ms | 3,299 against 619 |
| The memtable's leaves in its arena | A mark of 24–27 ms against 26–33, for twice the index's memory |
| No added processors for a collection (idle, every second collection above) | Slow gets fell by 17 to 85% on the calm host, and rose by 68 and 80% on the contended one. |

## Wrong guesses

- I expected the large structures to dominate the mark. The connections did.
- I expected the sweep of `runtime.GC`, which yields after each span, to delay requests.
- A new test of stalled workers failed at first for another reason: the watchdog was not armed in the first millisecond of a process. No server accepts a connection that early.
