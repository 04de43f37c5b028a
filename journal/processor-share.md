# How many processors a node uses

**Decision.** Each node fits `GOMAXPROCS` to its load and its scheduling delay. A server has at least [four processors](event-loops.md), and eight during a [takeover](cold-failover.md) or a burst of bulk work. A coordinator has [at least four](recovery-order.md#changes-and-why-each-is-safe). The sections below had other minimums.

## Problem

While a Go process has idle processors, each goroutine that wakes starts a thread that searches all of them for work. An echo at 40,000/s costs 23 µs with `GOMAXPROCS=1`, 36 with 4 and 84 with 32 ([rpc-read-path.md](rpc-read-path.md)). Six servers that each assumed all 32 cores used 16.8 of them and served 60% of `kobalt-tenth --rate-scale 10`.

## Options

| Option | Result |
| --- | --- |
| The runtime's default | The figures above. |
| `localcluster` sets `max(2, cores/2/servers)` (42be8e9, removed in 92e3883) | A guess that helps only local clusters. It caps six servers at 12 cores however uneven their load, and gives a recovery no extra core. |
| Each process follows its CPU time, from two processors | The six servers held `--rate-scale 10` on 11.3 cores ([server-capacity.md](server-capacity.md)), and `kobalt-tenth` fell from 5.6–6.0 cores to 4.6 ([baseline.md](baseline.md)); both comparisons include other changes. But growth needed 95% utilization, which a busy host never allows, and two processors were too few for a failover. |
| **Each node follows its scheduling delay, from four processors** (8e465cc) | Chosen. |

`processors.FollowLoad` samples every 50 ms. If over 5% of the goroutines waited 1 ms for a processor, the count doubles, up to four times the busy cores: on an oversubscribed machine every sample is delayed, and more threads would only spin. Otherwise the count is set every second for 60% utilization, and falls by at most a quarter. A change stops the world, so the count should be steady under a steady load. An explicit `GOMAXPROCS` turns all this off.

Four is the least count that gives the garbage collector a dedicated worker. On a busy machine, `gctrace` showed mark phases of 18 to 28 ms with two; one traced with four, on a less busy machine, took 6 ms. A generator no longer follows its load, and has up to eight threads.

## Bulk work

The scheduler polls the network promptly only while a processor has nothing to run. Scans were limited to half of the processors from the start, but replays were not: after a kill, up to 32 ran at once on two processors, and reads of regions that had not moved had a p99 of 16 ms.

Now each kind passes a `Gate` that admits half of the current processors. That alone would never delay a goroutine, so a backlog at a gate doubles the count too. The gate's own gain is not shown: with it and two processors the p99 was still 11 to 16 ms, and about 470 ms on 60 machines with four cores each. Those machines were not measured again.

I suspected log chunk loads and the warming of files, which pass no gate. An execution trace of one surviving server in `kobalt-tenth` does not support that: its busiest 100 ms used one core. A trace of the generator shows two bursts, when 400 clients lose their connections and when their waiting requests resume, with scheduling delays of 25 and 55 ms (shared machine). Between them, dials of the dead server take about half a core.

## Figures

An idle virtual machine with 32 AMD EPYC cores, alternating runs. The floor, the signal and the generator's threads changed together, so their gains are not separated.

| Workload | Measure | 28657e9 | 8e465cc |
| --- | --- | --- | --- |
| `kobalt-tenth` cut to 11 s, kill at 6 s; three runs | slow reads | 4,808–5,033 | 3,457–4,126 |
| | unaffected read p99, ms | 10.9–15.6 | 1.9–2.3 |
| | calm get p99, ms | 0.97–0.99 | 1.14–1.17 |
| | calm get p99.9, ms | 1.8–2.0 | 1.7–1.9 |
| | server cores | 4.5–4.9 | 5.6–5.8 |
| | generator cores | 2.4–2.6 | 3.1–3.3 |
| `--rate-scale 10`, 6 s; two runs | read p99, ms | 31–35 | 14–16 |
| | generator lag p99, ms | 27–33 | 10–12 |
| | server cores | 12.6–12.7 | 13.4–13.8 |

The price is a fifth more CPU and 0.17 ms of calm p99, which now misses the goal of 1 ms on this machine. `GOGC=400` in the servers tripled their memory at `--rate-scale 10`, for a p99 of 13.6 ms in one run, and was not kept.

## Too few cores

The change does not prevent a collapse when the machine cannot supply the CPU. One run each of 14 s, on a shared machine, calm read p99:

| Cores | Before | 8e465cc |
| --- | --- | --- |
| 4 | 1,155 ms | 46 ms |
| 6 | 326 ms | 598 ms |
| 16, beside 12 busy loops in their own sessions | 19 s | 15 s |

Generator lag was of the same size or larger in each. In the last row the only generator got 1.1 to 1.2 cores, and it needs about 3.
Linux divides a contended machine between sessions, so one generator has the share of one busy loop. With `--generators 4` the same case gave 30 ms. That is not the default, because with four generators a scan checks the freshness of only one row in four ([load-generator.md](load-generator.md)).

## Back to two processors

Since 71c45a7 a server starts with two processors and a coordinator with one ([idle-cost.md](idle-cost.md)), and a takeover raises the count in advance ([cold-failover.md](cold-failover.md)). That keeps what four had gained in a failover without paying for it all the time: locally, `kobalt-tenth` used 4.7 cores on two processors and 5.5 on four, with a get p99 of 0.60 and 0.64 ms.

At `--rate-scale 10` the old policy reached eight processors, and the servers' threads then spent 20 to 27 seconds a second in the kernel's run queue, against 2 with two processors. The delay that made the count grow was the kernel's. Growth by delay now stops at 60% utilization instead of 25%, and the mean aims for 80% instead of 60%.

I hoped that a still lower count would meet the capacity goal. It does not. Three runs each on an otherwise idle machine, at d9bcb0c:

| Rate scale | Processors | Server cores | Get p99, ms |
| --- | --- | --- | --- |
| 10 | 2 | 9.9–10.4 | 65–89 |
| 10 | 3 | 12.1–12.5 | 14–22 |
| 10 | by load (3071057) | 12.4–13.3 | 11–15, and 93 on a contended host |
| 7 | 2 | 9.6–10.4 | 13–27 |
| 7 | by load | 11.7–12.3 | 6.6–9.4 |
