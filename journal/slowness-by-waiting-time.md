# Slowness by waiting time

**Decision.** A server is slow if a probe is late during a third of the time. Three probes over 100 ms need no further confirmation. At the limit of a tenth, a server with a mean of 250 ms displaces the fastest evicted one. **The target of no stall above 1 s is missed.** Displacement from 50 ms on met it in most local runs, but [failed on 60 servers](#the-threshold-of-displacement).

This replaces the figure of a round in [the earlier design](slow-machines.md), which missed [long pauses](bug-B2001-stalling-server-is-not-evicted.md).

## Problem

On [60 servers](where-the-time-goes.md#the-second-run), machines that slowed by themselves stalled reads for up to 3.4 s. To find out why they stayed, the leader of 24 real servers printed every probe, round and verdict for 280 s. The hosts withheld 13% of the median server's time, and real-time spinners took 47 to 63% from three servers at a time. Three seconds had stalls of 1.0 to 1.5 s.

| Guess | The trace |
| --- | --- |
| The limit is full of mildly slow or recovered machines | **True.** There were 146 verdicts and 4 evictions. The two servers with the longest stalls answered in 60 to 140 ms for a minute each, and had a verdict every 2 s. |
| Other comparisons occupy both slots | True: 1,388 late probes found no slot, against 1,621 rounds. |
| A slow machine is excused as busy | Rarely: in 0 to 6% of its rounds. A process's CPU time does not rise with the withheld share, so I did not add the hypervisor's counter to the probes. |
| A single long stop ends a comparison | In local runs: two servers that were stopped for 80 ms on average were not evicted in 15 and 25 s. |

## The reproduction

Twelve servers in four racks ran on five cores, with data on tmpfs, under `bench --cluster` with the mix of `kobalt-tenth`: 14,000 operations a second from 500 TLS clients on 480 regions, for 70 s. A script stopped each server and its supervisor for 5 to 15% of the time, in exponential bursts of 5 ms. One server at a time lost 20 to 35%. Two lost 40 to 66%, in bursts of 5, 10, 20 or 40 ms, and each changed after 20 s. A seed fixed the schedule.

Stops alone gave no stall above 500 ms, because a server answers its backlog in batches. A real one pays for each packet. So the two slow servers also had a CFS quota of 0.1 cores, where a server uses about 0.25. Other programs shared the machine, and up to five seconds of a run stalled nearly all servers for over 200 ms.

## Options

The variants took turns on three seeds that I had not tuned to. No reply was wrong and no request failed.

| | Longest stall, ms | Seconds above 1 s | Above 300 ms | Slow reads, % |
| --- | --- | --- | --- | --- |
| Before (b6a191db) | 1,257; 1,501; 1,301 | 1; 4; 6 | 20; 17; 19 | 14.8; 13.2; 14.0 |
| The new rule, three stalls, and displacement from 50 ms (b14f701a) | 664; 604; 737 | 0; 0; 0 | 3; 2; 7 | 8.9; 5.4; 9.7 |
| Without the three stalls | 812; 1,176; 421 | 0; 1; 0 | 10; 5; 3 | 9.5; 7.2; 7.2 |
| Without displacement | 1,963; 7,549; 3,228 | 7; 22; 10 | 17; 33; 21 | 14.4; 14.3; 18.2 |
| Instead of it, a fence beyond the limit, as for silence (903fc1a7) | 416; 5,479; 878 | 0; 5; 0 | 4; 10; 7 | 8.4; 11.1; 10.1 |
| Instead of the fence, moves of the hottest regions first (345e9c76) | 2,400; 3,641; 1,755 | 10; 12; 10 | 41; 38; 28 | 14.6; 11.8; 11.4 |

- **Displacement is the gain here.** The rule alone is worse than before. I did not trace that; its more frequent probes may weigh on a server with a tenth of a core.
- **The three stalls** shorten a verdict from about 1.3 s to as little as 0.5 s. Their gain in these runs is within the noise.
- **Moves** need a flush on the machine that has no cycles, as [before](slow-machines.md#the-fence-again).
- **A fence beyond the limit** leaves the server among the successors. Its 5.5 s were replays on such a server. It also lets half of the machines leave on weak evidence.
- 1d38333b removes both alternatives. A higher limit was not tried, because the manual promises a tenth.

## The rule

A probe is late above four times the median peer's latency, and above 16 ms (20 ms for a disk). A peer's latency is its mean, weighted by time, or half of its longest probe, so that a stall of the leader is late nowhere. A server is slow if late probes cover a third of the time for 1 s (for a disk, 60% for 2 s). The longest counts only as much as the second longest, and its own mean must be four times that of the peers too. A check of a probation passes below half of those shares.

The old figure discarded the longest probe because of lost packets. Now a probe that is unanswered after 8 ms is repeated on a second connection. Four further slots are reserved for probes above 50 ms.

Replayed on the real trace, single rounds of servers that lost 30, 40, 50 and 60% were late in 15, 36, 58 and 97% of the cases, against 26, 47, 66 and 93% by the old figure.

From a mean of 250 ms on, a server displaces an evicted one whose last check was twice as fast, and recent failovers do not count against its limit. The displaced server is then [unproven](slow-machines.md#a-return-after-a-silence).

## Wrong first versions

| Mistake | Effect | Change |
| --- | --- | --- |
| Work was judged in each round | The backlog after a stop looked like twice the peers' requests, and the server stayed for 4 s more | Rates span the comparison, and requests excuse no server that runs less than its peers |
| Any server was busy while its peers waited for cores | With other programs on the cores, 4.5 s | Only if it waits at most four times as long as they do |
| The checks of an unproven server ran in place of its comparisons | It inherited 20 regions, and stalled them for 4 s | Both run at once, and a server with regions gets no test load |
| Recoveries treated an unproven server like any other | It replayed logs for 2 to 3 s | It gets only the regions whose standbys it has. With three slow servers, the longest stalls were 425, 1,247 and 3,985 ms against 2,076, 1,128 and 2,217, which shows no clear gain by itself |
| Three stalls needed only four times the peers of their round | One eviction in 90 s in which all servers lost 30 to 40% | Eight times the peers of the whole comparison |
| Late probes alone sufficed | Two more such evictions in 90 s. Their means were 2.1 and 3.1 times the peers', and those of 54 other verdicts at least 4.6 | The mean must be four times the peers' |

## More slow servers than the limit

Three servers at a time were slow, for 55 s at 13,000 operations a second, against a limit of two. The later code also has that day's changes to standbys and the balancer.

| | Longest stall, ms | Seconds above 1 s | Above 300 ms | Slow reads, % | Evictions |
| --- | --- | --- | --- | --- | --- |
| b6a191db | 1,120; 6,671; 1,310 | 1; 11; 2 | 12; 23; 20 | 14.4; 18.9; 14.5 | 3; 4; 3 |
| 6bacb5db | 760; 1,201; 756 | 0; 1; 0 | 9; 7; 3 | 8.3; 6.6; 7.8 | 8; 8; 7 |

With two slow servers and three further seeds, 133529f6 had longest stalls of 2,074, 840 and 347 ms. In the first of those runs, six seconds stalled nearly all servers.

## The threshold of displacement

On [60 servers](tail-on-sixty-servers.md), more than a tenth of the hosts were slow at all times. An evicted server is nearly idle, so it looked twice as fast as any loaded one, and they displaced each other without end. One trial had 75 evictions, 70 displacements, and 51 seconds with stalls above 1 s, since takeovers found regions without standbys. The balancer's moves had a part in that. All but one of those evictions were at 38 to 145 ms. My local runs were too short, and had too few slow servers, to show it.

6ba18fd8 raised the threshold to 250 ms, so that only a collapse displaces. **That gives up the local gain.** These rows have the seeds of the first table, but ran at different times, and the lower two on a busier machine.

| Displacement | Longest stall, ms | Seconds above 1 s | Seconds that stalled nearly all servers |
| --- | --- | --- | --- |
| None, and the old rule | 1,257; 1,501; 1,301 | 1; 4; 6 | 3; 0; 3 |
| From 50 ms | 664; 604; 737 | 0; 0; 0 | 0; 0; 4 |
| From 150 ms | 2,760; 1,181; 1,300 | 10; 2; 3 | 14; 8; 3 |
| **From 250 ms** | 1,452; 4,129; 1,501 | 3; 10; 3 | 5; 5; 2 |

It stays for the case of 0.6.0 on those 60 servers, where one machine collapsed, was never evicted, and 43,416 requests timed out. Next to try is the lower threshold with a bounded rate, such as one displacement in 30 s, or a ranking by each server's latency at its eviction.

## Healthy servers

| Evictions, in runs of 20 to 45 s | Before | After |
| --- | --- | --- |
| Two cold starts of 400 TLS clients, with quotas of 0.25 cores | 0 in three runs | 0 in three (6bacb5db) |
| All servers at a quota of 0.17 cores | 0 in three | 0 in three (b14f701a) |
| All servers lose 30 to 40%, in bursts of 30 ms | 0 in three | 0 in two (133529f6), after three in five runs of earlier versions |

In the runs with slow servers, the versions of the first table evicted none that lost under 40%. With all servers stalling, the probes added up to 0.01 cores to each.

## What stands in the way

On 60 real servers, 0e9eb7a0 still had stalls of 1.1 and 1.6 s on a machine that lost 55 to 65% of its time. [The run's figures](tail-on-sixty-servers.md) have their own entry.

- **A slow leader blinds the comparison.** The two leaders lost about 33 and 53% of their time, so the peers answered in 14 and 40 ms instead of 4. That machine passed its checks, and had just got its regions back both times. A leader keeps its role however slow it is, and no measure that is independent of it was built.
- **The takeover after an eviction** took 319 and 745 ms there, against about 20 ms after a crash.
- **The limit.** With more slow servers than a tenth, some stay and stall, or displace each other. A displaced one holds standbys again, and so inherits regions. With six servers or fewer, a third slow one displaces none, because the healthy ones are no majority.
- **Each eviction costs a takeover,** and displacement from 50 ms doubled their number in the runs with three slow servers.
