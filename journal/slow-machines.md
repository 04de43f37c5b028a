# Slow machines

**Decision.** The leader screens every server with probes, and examines a late one beside five peers. A server that is consistently four times slower, and not busy, is marked in its record and [fenced](#the-fence-again). Its regions return after a probation.

The figure of a round, and who stays evicted at the limit, have [changed since 0.6.0](slowness-by-waiting-time.md).

## Problem

One of 60 machines with 60 ms of delay and 3% loss kept its lease, and held the whole cluster's get p99 above 63 ms. A server that was stopped for 40 of every 80 ms stayed a log replica, and raised three other servers' write p99 to 42 ms. The goal is eviction within 5 s and 8,000 slow reads. Behind a delayed link every read is slow, 4,200 a second, so the second limit leaves under 2 s.

## Detection

| Option | Result |
| --- | --- |
| Peers report the latency of log appends | Not built. Only about two writers use a server at a time, reports are 2 to 10 s apart, and an evicted or read-only server has no appends. |
| A leaky bucket of late probes | Rejected by arithmetic. A suspect is probed more often than its peers, so with 1% loss everywhere it collects more retransmission timeouts than they do: about one eviction per server and hour. |
| **A comparison with peers that are probed at the same time and rate** | Chosen. A slow leader or network delays all alike. |

Screening costs eight probes a second per server, at most 2,500 in all. One a second appends an empty record to the journal, and under load shares a sync.

A round lasts 250 ms. Its figure for responses is the second highest latency: throttling delays three probes of a round, which the median misses, and a lost packet only one. For syncs it is the median. Every round must exceed four times the peers' median, and 16 ms (20 ms for syncs), for 1 s (2 s).

A server is **busy** if it uses 60% of its processors, or [a third of them and over 1.2 cores](sixty-servers.md#evictions), or has twice its peers' CPU time, requests or file traffic, or [writes files at over 8 MiB/s](four-terabytes.md#two-faults-that-the-rehearsal-found). Evicting it would pass the load on, so it is left to the balancer. At most two machines, or a tenth, are slow at once, and three healthy ones must remain.

### Waiting for cores

A saturated server on shared cores has little CPU time, and its scheduling delay looks like a slow disk. Probes therefore report the mean number of its threads in the kernel's run queue. With over 0.5 it is busy, if its peers wait 2.5 times as long as they run, or if it runs 1.5 times as long as they do.

| Six servers | Running threads of each | Waiting threads |
| --- | --- | --- |
| On one core | 0.09–0.16 | 0.9–4.1 |
| On two cores | 0.18–0.29 | 1.0–5.4 |
| With spare cores | 0.38–0.42 | 0.2–0.5 |
| A throttled one among those | 0.23–0.27 | 0.4–0.9 |

My first rule asked only for 0.25 waiting threads on the peers. A throttled server then stayed for 8.5 s, over 10 s and 1 s in three runs. With the ratio it was evicted after 1.2 to 2.8 s in five, on eight cores of a shared machine. The second condition is meant for a small machine in a cold start, and was not tried on one. Delay and slow disks were repeated only in simulated time.

## Eviction

Up to 0.5.0, a fence handed all regions to their standbys in one transaction, and the clients' standing polls delivered the routes. Moves were not built then: each needs a flush on the slow machine, and 400 clients would fetch 133 redirects each from it.

Probation needs 20 s of checks below three times the peers. A failed check costs 8 s, and each further eviction under one leader doubles the period, for machines that are slow only under load.

## Duties

Log writers, new files and moves avoid a marked server while three other machines exist. Reads try its copies last. Until [B1003](bug-B1003-slow-server-loses-its-copies.md), repair treated it as absent. A server marks the peers that it reaches through a relay in its own directory only, so the same code avoids them.

Two first versions were wrong. The leader's replica sets for moves ignored the mark. The limit counted only live servers, and an evicted one is not live until it has registered again, so a third eviction passed.

## Results

`kobalt-tenth`, one run each. The first three rows are on ten virtual machines with a 3 ms round trip, where 1 to 3% of all reads are slow anyway.

| Fault | Marked after | Routes after a further | Slow reads of its regions |
| --- | --- | --- | --- |
| 60 ms and 3% loss for 25 s, confirmed for 1.2 s | 1.5 s | 0.11 s | 8,595 |
| The same, confirmed for 1 s (chosen) | 1.3 s | 0.09 s | 7,630 |
| A disk of 30 operations a second | 3.2 s | 0.08 s | 1,454 |
| Throttle of the busiest of five servers for 8 s, loaded shared machine | 1.5 s | 0.08 s | 6,646; without eviction 18,915 |

The counts on virtual machines start 2 s before the fence. Those servers were healthy again 18 to 20 s after the fault, and the balancer then refilled them. Nobody was evicted in 25 s of 1% loss and 20 ms of jitter on every node, followed by 20 s of 60 ms and 3% on every server.

## Limits

- Only the leader measures. A server that alone has a slow link to the leader is evicted, and one that is slow only toward clients or other servers is not.
- A single server more than 16 ms from the leader, while the others are near, counts as slow.
- A machine that is both slow and busy stays until the balancer has unloaded it.
- A marked server that dies counts against the limit until it returns or is removed.
- A slow coordinator keeps its role.

## Healthy servers that were evicted

The 4 TB run evicted three: two in the cold start of the clients, and one that had just taken over 62 regions. Runs on a congested network evicted the last holders of files. A server that accepts over 40 client connections a second now counts as busy, and [the decision](server-health.md) demotes nobody while any file lacks a copy. That also paces evictions by repair, because a demoted server's copies count as missing. The price: a machine that becomes slow during a repair keeps its regions until the repair ends.

## Five peers instead of three

`TestAtMostTwoOfFewMachinesAreEvicted` failed once in about 150 runs: with four slow machines of ten, only one was evicted within a minute. Each round draws new peers, and two slow ones among three end the comparison. By arithmetic, 13% of the comparisons then pass their eight rounds. With five peers it is 36%, and every one after the first eviction.

## Eviction during a repair

That price was too high. A throttled server, 4 s after another had crashed, caused 11,974 slow reads against 710, and a repair may begin after five minutes and take hours. Since 0.6.0 the repair is no condition. A demoted server keeps serving its copies, repair drops none before it has a replacement, and a server that is slow from the repair's traffic counts as busy. A simulated test evicts the last holder of a region's files.

On cores that other work saturated, that workload had 3,745 slow reads of the throttled server's regions, and its control 7,584. So the eviction is shown, and no figure for it.

## Probation under load

On [60 machines](sixty-servers.md#evictions-of-slow-machines), five were evicted 19 times: a host withholds cycles only from a machine that wants them, so each passed its probation while idle. During each round of its probation, a server now spins on as many cores as its peers use, at most half of its own. Giving it a few regions instead was not built, since their clients would pay for the test. Only a simulated test shows the effect; it has not run on such a host.

An idle server has four processors, and the load has two workers for each core. With two workers on each processor, nothing polled the network: an echo's second-highest latency was 15 to 25 ms in 20 of 20 rounds, above the limit of 12 ms, against 2 to 10 ms with one. A healthy server would have stayed evicted wherever its peers use four cores. Each worker now adds a processor.

I first multiplied the probation by eight for each eviction within a day. On 18 machines, the hosts then turned out to withhold time from a different machine every minute. By arithmetic, all would have reached the longest probation, and filled the limit of a tenth with healthy machines. It then grew fourfold, up to 90 minutes, and only after an eviction within five minutes of the return. That left a machine that relapses every six minutes at 20 s for ever, so the factor now halves for each five minutes since the return.

## Handover instead of a fence

On [18 machines](returning-servers.md#eighteen-machines), four evictions in 190 s each had reads of 200 to 640 ms. A fence is a takeover, a catalog request from every client, 4,000 closed connections and as many handshakes. Each also doubled the delay before that server's next return, for which `check-stop` waits.

Since f90da572 the leader plans as for a recovery, and the server moves its regions as at a stop, 32 at a time. Those moves copy no file, so they need no third copy, and they keep the preferred owner. The fence remains for an eviction that is overdue: after 1.5 s without a move, rising to 5 s with the share that has moved. Compactions now wait for a demoted replica as for a dead one.

Six servers had the load of `kobalt-tenth` from 4,000 TLS clients, and 56 MiB of log each. The busiest was stopped for 40 of every 80 ms. The runs alternated on 22 cores of an idle machine, and differed only in that step. The host was contended in all but the first handover, and the output of a third was lost.

| | Fence | Handover |
| --- | --- | --- |
| Longest read, ms | 95; 68; 144 | 71; 180 |
| Slow reads of 225,000 | 3,637; 3,346; 5,416 | 5,980; 10,286 |
| Catalog requests | 8,379; 8,491; 5,946 | 6; 78 |
| From the demotion to the last move, s | | 0.6; 1.4 |

**On one machine the handover has about twice the slow reads, and no shorter longest one.** The slow server answers for a second longer, and each client needs one more redirect from it. The fence's cost on separate machines does not show here, so only a run there can show a gain. If it does not, the next thing to try is a fence after which clients keep their connections.

A first version flushed each region a second time before its pause, as other moves do. On a slow server new writes arrive during that flush, so it was dropped without a measurement.

## The fence again

On 60 machines, 35 of 58 evictions by handovers ended in a fence. In a later run they stalled reads for 150 ms to 1.3 s. 491ca4e0 removes the handovers of f90da572, and since 9bd54528 and 46c2c2e3 a client keeps its connection to a fenced server that answers a probe.

Six servers on five cores of a busy machine had 800 regions, 1,200 TLS clients and a quarter of the rates of `kobalt-tenth`, for 90 s. A script stopped each server and its supervisor for 14% of the time, for exponential periods of 6 ms. One server, another every 15 s, was stopped for half of the time, for 20 to 80 ms. The probation was cut to 4 s, so that a run had six evictions and their returns. The variants took turns.

| Of 564,000 reads | Handovers | Fence | Fence, with new connections | No eviction |
| --- | --- | --- | --- | --- |
| Over 10 ms | 35,852; 37,464; 40,067 | 31,498; 27,853; 29,572 | 35,134; 36,986 | 54,981 |
| Over 100 ms | 1,343; 1,206; 1,560 | 205; 200; 99 | 773; 494 | 0 |
| Longest, ms | 268; 306; 518 | 327; 165; 148 | 562; 318 | 91 |
| Over 10 ms in the 3 s after an eviction: median; worst | 2,201; 3,408 | 1,146; 1,626 | 1,378; 2,860 | |

Three seconds have about 600 slow reads with no slow server in service, and 1,800 with one. So a handover costs more than leaving the server for those seconds, and a fence less. A further run of the committed code had 34,792, 120 and 181. Without eviction no read exceeded the longest stop, but nearly twice as many were slow.

**Detection costs more than either mechanism.** With exponential stops of 40 ms instead, three evictions came after 4, 23 and 15 s, at 500 slow reads a second: one round with a single long stop ends the comparison. The mean latency over the whole second would find such a machine sooner. It was not built, because on 60 machines the six worst servers had only 19% of the slow reads, and 27 evictions already occurred.

## A return after a silence

In that later run, servers from which the hosts withheld 30 to 50% of the time were fenced as silent. They registered again at once, and their regions began to return half a second later. The withholding went on for 15 s or more in five of six such cases. Such a process now passes four consecutive checks of a probation first, which take 2.2 s (8a01a723, [3741ac60](bug-H1231-silent-server-is-not-evicted.md)). After a minute its regions return anyway unless it is evicted, so that only the limit on evictions keeps machines out for long. A new leader does not know of the silence. Only a simulated test shows the effect.
