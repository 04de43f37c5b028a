# Why a crash slowed the survivors' regions

**Decision.** The survivors were not slow: the clients were. Every client does its failover work at the same instant, and a process with many of them fell behind. That work is now about a third. A server wakes its polls only for versions that can end them, and collects garbage less often. No rule of ownership changed.

## Problem

On `national-slice.json --tls`, cd21a5b4 had 16,000 to 50,000 slow reads. Four fifths were in the crash's second, and two thirds of those were reads of the survivors' own regions.

## Method

*Scaled* is ten cores of a virtual machine whose other cores were saturated. It had three of the slice's 14 generators, each with its full rate and 143 clients, and four servers with all 532 regions. A temporary build recorded each request's scheduled time, send and reply, and about 50 functions of every process, on one clock, beside `perf` and execution traces. That machine's speed varied by a factor of two within minutes, so only large differences count. *Idle* is a machine with 32 AMD EPYC cores and no other work.

## What the trace showed

Of 1,055 and 2,350 slow reads of the survivors, 988 and 2,152 were *sent* over 5 ms late. The lag began when the routes arrived, not at the crash. A generator is 60 to 75% busy, and each of its clients then added about 255 µs:

| Part | µs a client |
| --- | --- |
| The poll, its watch and their renewal, on three goroutines whose stacks grow | 110 |
| The routes | 40 |
| Probes, which a late reply starts, and which make the next reply late | 25 |
| Canceling the stalled calls, and closing the dead connection | 45 |
| Resends, each on a new goroutine | 40 |

The generator's extra threads then spent as much again in the scheduler. Replay, the kernel's teardown of the killed process, and flushes were wrong suspects: each took under 25 ms of CPU in the first 400 ms.

## Changes

| Change | Commit | By itself |
| --- | --- | --- |
| The connection's reader applies a poll's answer and cancels the calls to the failed server. A poll has one goroutine. Its renewal goes to the server that answered, without a probe, after at least 50 ms, and so does the close. | a62e870a | Slow reads in the crash's second: 1,621 and 3,320, then 499 to 770 in three runs (scaled). Idle, with other changes: see below. |
| The successors are probed during the fence. | 03942c93 | The activation had waited up to 13 ms for them, and then 0.1. |
| Only versions that can end a poll wake it. A watch carries the poll, and answers it. | 365893b9 | 310 slow reads, and a longest one of 33 ms (scaled, one quiet run). |
| A rerouted callback read is resent without a goroutine. | With b0bef235 | Not timed |
| A lease ends with a silence timeout of up to 100 ms. | b0bef235 | The seal had waited 32 to 37 ms in one run, and then not at all in two. |
| The first probe waits 20 ms more, and a reply from the server of the poll or the watch replaces it. | ebdb67a0 | A failover of 30 ms causes no probe (simulated time). Probes and the moves that they caused had been 28 ms of CPU for 286 clients during a slow takeover. |
| The first attempt takes the log's state from the mirror. | d4f4a423, 148f5adc | After a crash, the seals begin 0.4 ms after the recovery, instead of 2 to 3.6: the read had waited for the fence's sync. |

Before the third change, *every* catalog version woke all polls and watches of a server, about 1,300 on the slice. The fence is a version, so they ran ahead of the takeover's calls. So is each of the 133 first flushes that follow.

`national-slice.json --tls`, idle, three alternating runs. Each side had its own generator. e504dc7e has the first change above, and other work.

| | cd21a5b4 | e504dc7e |
| --- | --- | --- |
| Slow reads | 49,959; 31,185; 16,437 | 16,263; 7,722; 5,599 |
| Longest read at the crash, ms | 168; 187; 75 | 67; 41; 42 |
| Calm read p99, ms | 3.9; 2.0; 1.8 | 2.1; 1.7; 1.7 |

## Collections

On the idle machine, every remaining calm burst of over 90 reads was a server's collection. A mark takes about 150 ms of CPU for 340,000 objects and 5 MB of stacks.

I suspected the runtime's idle mark workers, which steal no goroutine from the event loop's processor. One server with 2,000 connections collected every 350 ms, and the variants took turns, 23 to 28 times each.

| During a collection | Median of its longest read, ms, in two series |
| --- | --- |
| Eight processors, as before | 8.8; 8.7 |
| A timer wakes an idle worker every 100 µs, which then steals | 9.4; 8.9 |
| The loop yields after each request | 8.6; 8.3 |
| Both | 9.4; 7.7 |

In a third, noisier series, eight processors gave 22 ms, no added processor 19, one 19, and no collection 10. The last variant had the fewest long stalls in four short series, so I repeated it with spare cores, 158 times each: 5.4 ms against 5.7, and 96 slow reads against 58. None was kept, and a collection on spare cores caused no burst. The traces show the loop's threads "running" for 4 to 9 ms, so they probably wait in the kernel behind a marking thread. Collections are therefore made rarer:

- A large heap is collected 256 MiB before its goal, not after 65% of its headroom. With 3 GB live that is 2.7 GB of allocation instead of 1.95. The resident memory can rise by the difference, within the budget.
- The repair of the logs allocated each byte eight times, and caused a collection 15 s after the crash. With pooled buffers, three servers allocated 793 MB instead of 1,883 in those 13 s (one run each).

## The calm p99

It was 0.9 ms in the quietest scaled run and 7 in others, so that machine cannot resolve the gap between 1.7 and 1.4. In one run, 1.9% of the reads took over 1.4 ms, and half of those met no recorded activity. The rate was 20 to 30% during the benchmark's own sample of counters and status, once a second, which makes 6% of them. It was 5% during the engine's scheduler pass, and at most 2.3% during flushes and standby feeds. Nothing was changed for it.

## A silent machine

A paused server had a longest read of 111 and 115 ms (scaled), against a target of 100. The silence timeout was 60 to 65 ms, the fence began at 68 and the routes were out at 88 to 91. The clients then took 22 to 25 ms, because each has two or three requests to resend.

On the idle machine, the whole slice with a pause had a longest read of 198, 196 and 122 ms at ebdb67a0, against 2,038 (on a contended host), 505 and 447 with 0.5.0. **The target is missed.** That second had 12,800 to 19,200 slow gets, and the other regions a p99 of 16 to 29 ms. Those runs were not traced. The timeout is 50 ms plus four times the server's own recent stalls, so it was probably longer there. A shorter one was not tried: its margin is what keeps a stall from becoming a failover.

## Many tables and regions

With 1,000 tables a client, the longest get at a crash took 87 ms, and with the same 4,000 regions in one table 94 (one run each). After a kill of all nodes with 8,000 nearly empty regions a server, `cluster up` took 5.0 to 7.0 s on six cores in three runs. cd21a5b4 took 6.1 s there, so [the earlier 12.5 s](constant-time-takeover.md) was probably a busier machine, and nothing was changed for it.

## Not built

| Option | Why |
| --- | --- |
| Hedged reads to the successor | A hedge is one more request of every client in the busiest 20 ms. The regions open 3 to 7 ms after the routes are out. |
| A shorter stall timeout | The poll or the watch brings the routes without any stall. Earlier probes only load the takeover. |
| A generator that keeps one thread | 266 to 601 slow reads of the survivors, against 234 to 459 (scaled, three alternating runs). The generator is unchanged. |
| Always eight processors, so that a takeover does not stop the world | 231 to 318 in the same runs, for 3% more CPU. |
