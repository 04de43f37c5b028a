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

## A second timeline

**Result.** Several waits and bursts are gone, but an ordinary crash is not measurably cheaper. What remains is the clients' own work, on threads that are three quarters busy.

A temporary build recorded about 25 functions, each process's CPU time every 10 ms, and each slow read. It ran the slice with TLS at its full rates, with 20 or 40 readings a meter, on 32 cores. In three of four runs the host withheld about three cores, and over a sixth of all reads were slow. The table is the fourth, one fault each, in which it withheld one. That build was a7d3e435, with feeds at 128 KiB and generators that keep one thread.

| ms after the fault | Crash | Pause |
| --- | --- | --- |
| The fence begins; commits | 1; 4 | 75; 78 |
| The seals have answered | 2 | 80 |
| The tail has three copies | 10 | 91 |
| The activation commits | 14 | 94 |
| The servers have the routes | 18 | 96 |
| The last region is open | 30 | 110 |
| The clients have the routes: median; last | 28; 51 | 109; 145 |
| Longest read | 57 | 163 |
| Slow reads; those sent over 5 ms late | 6,000; 3,500 | 15,700; 11,100 |

The crash cost the generators about 180 µs a client, of which applying the routes is 40. The silence timeouts were 58 to 67 ms. A pause leaves a quarter of 96 ms of requests to resend, and the generators have a quarter of their time spare. With the least timeout that gives about 110 ms, so **100 is out of reach with these generators**. A hedge is still not built: the regions open no earlier than the median client has its routes.

| Cause | Change | By itself |
| --- | --- | --- |
| The seals can answer before the fence. With only two answers, the recovery then waited 20 ms for the failed writer. | 318cee62 | The seals of such a crash took 23 ms before, and 2 after (one trace each). |
| An activation gave up after 20 ms without the confirmation or a successor's recent reply. | 191e7b70 waits for the first, renews old replies, and adds 0.1 ms a region for them. | With 8,000 regions and three busy loops on each core, one of four crashes used batches before, and none of three after. Those took 3.6 to 6.8 s and 2.5 to 5.8. Without the loops they take 0.47 to 0.78 s, most of it the three mirrors on one core, at 14 µs a region. |
| Renewals and closes fell within 200 ms. A stall that had ended caused a probe, and probes dialed the killed process. | dcd6ab31 | Not resolved |
| Each promotion wrote a log line, one at a time. | 18d9d62f | Not resolved |
| Watches reported a clean stop at once, and polls within 200 ms. | f1d5fdb3 spreads both. A stop with clients takes up to 550 ms longer. | 800 clients in one process, three alternating runs with a spread of 1 s: slow reads 420 to 671, then 51 to 92; longest 51 to 67 ms, then 17 to 22. |
| A client passed over all its stalled calls every 20 to 50 ms. | It waits 0.5 ms for each, up to 200. | 100 clients whose servers were stopped for 14 s: 1.1 to 1.8 cores, then 0.7 to 1.3 (three runs each). |

The first four together, with one generator of 133 clients on five cores and 12 crashes each in three alternating runs: the longest read was 24 to 43 ms before and 25 to 42 after, and the slow reads 35 to 149 and 38 to 301.

**The false failover on [18 machines](returning-servers.md#eighteen-machines)** was not reproduced. Their network is a tunnel on the servers' own cores, so bulk transfers can delay heartbeats. That run's crash came one second after an eviction, when regions lack standbys. Locally, a crash one second after another caused 11 and 17 log copies within 300 ms, against at most two. A successor now announces a timeout of 250 ms for one second (a7d3e435), which leaves its lease and its own accusations unchanged. If it does fall silent in that second, its failover begins up to 200 ms later. The generators' CPU on those machines was measured before any change of this file. With 18 local servers and 333 clients it now rose by a tenth for 400 ms, on saturated cores.

| Not kept | Why |
| --- | --- |
| The first probe after 100 ms | A client that loses both its poll and its watch with a rack waits 60 ms longer. |
| No renewal for 50 ms after a failover | No gain in six crashes. The extra answers were probably those of abandoned watches. |
| No copy of the tail to the unfenced writer | It saves a sync, but a paused writer may be the only third machine. |
| `isExpired` in the first attempt | It matters only with under three live machines, where it costs one more round of seals. |

Feeds at 128 KiB had promotions of 2 ms against 8 to 18, but on a calmer host, and their CPU was not measured. In a large cluster a successor often has no connection to the failed log's holders. That dial is on the path, and was not measured either.
