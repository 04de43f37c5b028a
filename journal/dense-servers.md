# Five times the load and the regions per server

**Decision.** Work that grew with the number of regions is gone from probes, takeovers and the scheduler. A server collects garbage early, on spare processors. [The cache holds stored blocks](block-cache.md#blocks-as-stored). The path of a request is unchanged: no variant of it paid. **The targets of `kobalt-dense.json` are missed, and no gain over 0.3.0 is shown on it.** [A second attempt](dense-request-cost.md) has the later figures.

## Problem

`kobalt-dense.json` puts 165,000 operations a second, 4,000 regions and 2,000 clients on six servers. The targets with TLS are a read p99 of 2.5 ms on 9 cores, with 5 more for the generators. Release 0.3.0 had 7 ms on 13 and 8.3 cores without TLS, and a crash slowed every region for 5 s.

*Idle* below is a virtual machine with 32 AMD EPYC cores and no other work. *Small* is one with 8, on which one server of three gets a sixth of the load. Both lost time to their hosts in some runs. *Shared* ran other work, and gives only shares of CPU time.

## Who waits

One run with TLS (idle, a057d41, with `perf` for 8 of its 40 s):

| | Servers | 11 generators |
| --- | --- | --- |
| CPU time per operation, µs | 78 | 56 |
| Seconds a second in the kernel's run queue, while 8 cores were idle | 7.8 | 0.7 |
| Sending, with loopback delivery and waking the peer | 20% | 22% |
| Receiving | 4% | 9% |
| Scheduler and poller | 14% | 8% |
| TLS, without system calls | 9% | 10% |
| Gets; short and long scans; applying writes | 12; 5; 9% | |
| Route lookup | | 7% |
| First touch of heap pages | 6% | 1% |

Echoes were as slow as gets (p99 12.9 and 13.5 ms), so the engine is not the tail. It has three sources:

- **The generators** were 84% busy on one thread each, so a stall of 1 ms took 5 to drain.
- **The kernel** of these machines wakes a thread on a busy core although others are idle. In a trace of 3 s (small), a server's threads waited over 0.7 ms more than 200 times, most often behind another thread of the same server.
- **Long tasks in the server.** In an execution trace, a pass of the engine's scheduler over 667 regions took up to 8 ms, and one of the standby feeds 5. A collection marked for 86 to 97 ms.

No function of our own has over 2.3% of a server's samples. The profile suggests cache misses: each of 12,000 connections has 14 requests a second, so its socket, stack and keys are probably never cached. These machines have no hardware counters to confirm that.

## Changes

| Change | Gain by itself |
| --- | --- |
| A finished job starts only the jobs that it may have enabled (3b35889) | The scheduler had 12% of the servers' CPU in the seconds after a takeover (shared). Not timed afterwards. |
| A probe sums request counters instead of planning every compaction, and an opened region is spliced into the index (04a1fb8) | 2% at all times, and 3% during a takeover, in the same profile. Not timed afterwards. |
| A feed reuses its buffer (37fdeaa) | Its growth was 2% of a server's CPU (small). Not timed afterwards. |
| A route lookup loads its keys' cache lines together (a637f75) | `BenchmarkFindUncached`: 2.1–2.5 to 1.6–1.8 µs (shared, three alternating runs) |
| Collections start at 65% of the runtime's headroom, on eight processors (0ac3c48) | Read p99.9 56 and 111 ms before, 11 to 27 after; slow reads 3,631 and 4,316, then 572 to 2,740; the same CPU (small, 1 GiB a server, 25 s, two and three alternating runs with steal time) |
| A generator has four threads while it lags (a637f75) | None shown |

On the small machine with six servers, the generators still lagged by a second for 8 s after a crash. I blamed the dispatcher's yield after every 32 sends, and removed it while there are several threads (770a52e). The lag stayed: that machine had no idle core. There, the clients' probes and stall handling took 19% of the generators' CPU, since a reply that is 20 ms late starts them. That deepens an overload, and is left as it is.

## What failed

One run (idle, 04a1fb8 with the scheduler's change, 10 readings a meter) switched between these variants every 4 s, for two rounds. The p99 is that of the best of six seconds, since others had collections or steal time.

| Variant | Get p99, ms | Server cores | Generator cores |
| --- | --- | --- | --- |
| Three processors a server | 3.8 | 12.0–13.1 | 9.1–9.3 |
| Four | 6.3 | 13.7 | 9.1–9.2 |
| Two | 19.8 | 11.7–11.9 | 9.4–9.8 |
| Three, with each generator on a core of its own | 6.0 | 13.5–13.6 | 9.2–9.3 |
| Also each server on three cores of its own | 4.9 | 12.3–13.4 | 9.0–9.7 |
| Generators on their own cores, and time slices of 0.1 ms | 4.5 | 12.7–13.5 | 8.9–9.4 |
| Generators on their own cores, and a server's threads on disjoint sets of cores | 10.6 | 10.5–12.1 | 9.5–9.6 |

None is better than the first. I had expected pinning to remove the waits in the run queue.

- **Fifteen generators instead of eleven** (0ac3c48, removed in d68ae7c) are in the [results](#results): a core more, and no lower latency.
- **Huge pages.** `MADV_COLLAPSE` of all heaps in that run stalled the cluster for over 2 s, since the host must supply every new page. Afterwards the servers used 13.2 to 13.4 cores, as before. On the small machine it was 1.85 against 1.88. An earlier gain of 8% was not reproduced.
- **Prefetching a connection's TLS state** (b34f45d, removed in 3bee1d3) halved the samples in `crypto/tls`, but the prefetches themselves took almost half of that back. The net 2% of a server and 3% of a generator (shared, side by side) did not pay for assembly and for reflection on private fields.
- **Reno instead of BBR** gave 1.47 and 1.49 cores against 1.61, and then 1.71 against 1.53 (small): no gain shown.

## Results

All on the idle machine, with a final scan of 1 in 100 meters. No completed run had a wrong reply or a failed request.

**`kobalt-dense.json --tls`.** Three alternating full runs of 0.3.0 and d68ae7c met a contended host, which withheld 5 to 9 cores on average in the first five. Those ended because a generator could not keep up. Only the last, of d68ae7c, completed, and it still lost 0.5 cores. The short runs are of 1551709 on a calm host, with 6 readings a meter and a fifth of the aging, for 16 s.

| | Full | Short | Short, 15 generators | Target |
| --- | --- | --- | --- | --- |
| Calm read p50; p99, ms | 0.95; 35.8 | 0.52; 6.4 | 0.57; 9.8 | p99 2.5 |
| Calm write p99, ms | 81 | 15.4 | 31.9 | 12 |
| Slow reads | 654,593 | 52,084 | 60,011 | 5,000 |
| Longest read after the crash, ms | 428 | 348 | 503 | 120 |
| Get p99 in the second of the crash; in the next four, ms | 222; 8–10 | 191; 5–9 | 317; 5–8 | Calm within 1 s |
| Server; generator cores | 12.7; 9.8 | 13.0; 9.5 | 12.5; 10.5 | 9; 5 |
| Peak memory of a server, MiB | 7,923 | 1,494 | 1,475 | 8,192 |

In the second after the crash the p99 is back under 10 ms, where it had stayed at 26 to 57 for 5 s. The full run had two more seconds of 41 to 45 ms after 5 s. The cache now fills its whole share, so the peak memory rose from 6,339 MiB.

The generators' socket calls and polling alone cost about 20 µs an operation, or 3.3 of their 5 cores. The servers' system calls and scheduler cost about 35 µs, or 6 of their 9.

**The whole job on six servers** (330,000 a second, 8,000 regions, 4,000 clients, TLS) ended in its warm-up, since a generator could not keep up. At the costs above it needs over 40 cores.

**The other workloads**, at 1551709. Aged and deep are one run each of 45 s, with the crash and 5% echoes. Young is three alternating runs of 8 s without a failure.

| | Aged | Deep | Young | Young, 0.3.0 | Target |
| --- | --- | --- | --- | --- | --- |
| Calm read p99, ms | 1.62 | 1.01 | 0.90–0.98 | 0.83–0.99 | |
| Over the echoes' | 1.08 | 1.17 | | | 1.15: **missed** on deep |
| Calm scan p99, ms | 13.0 | 10.2 | 11.8–12.8 | 9.6–10.6 | 10: **missed** |
| Longest read after the crash, ms | 61 | 43 | | | |
| Server cores | 4.59 | 4.12 | 3.77–4.01 | 3.61–3.89 | Young 3.2: **missed** |
| Peak memory of a server, MiB | 7,758 | 940 | | | |

The young scans' p99, of about 100 scans a run, got worse. A first scan copied each block into the cache twice, which [it no longer does](scan-cost.md#the-longest-scans).

## The young workload in full

Three alternating runs of `kobalt-tenth.json` on the idle machine, 60 s with the crash. No reply was wrong and no request failed.

| | 0.3.0 | 468b60b |
| --- | --- | --- |
| Calm read p99, ms | 1.38, 0.94, 0.97 | 1.11, 1.07, 0.98 |
| Calm append p99, ms | 6.75, 4.48, 4.51 | 5.02, 4.96, 4.67 |
| Calm scan p99, ms | 15.3, 9.7, 9.9 | 11.8, 11.7, 10.1 |
| Server cores | 4.03, 3.64, 3.71 | 3.95, 3.86, 3.71 |
| Peak memory of a server, MiB | 585, 549, 518 | 537, 565, 523 |
| Slow reads of 1,502,653 | 547, 378, 336 | 270, 328, 128 |
| Longest read after the crash, ms | 37, 34, 36 | 43, 43, 45 |
| Longest write after the crash, ms | 35, 36, 38 | 46, 46, 47 |

Only the last three rows do not overlap: there are fewer slow reads, but the crash's outage is about 8 ms longer. That was not traced. On a saturated machine with 8 cores, three alternating runs at 31c2fef overlapped in read p99 (9.5 to 16.2 ms for 0.3.0, against 10.3 to 25.9), server cores and the crash's outage.
