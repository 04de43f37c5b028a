# Where the time goes

**Result.** At the brief's size, a read takes 1.02 times as long as an echo, at the median and at the p99. The rest is the network and the machines' hosts. A write takes 1.6 times its limit. Most long stalls come from machines that slow down by themselves, and two rounds of changes against them did not remove those of over a second. [The newest table](#the-third-run) also has the targets for the tail.

## The question

[The first run at the brief's size](four-terabytes-on-sixty.md) did not record what its machines spent their time on, and none of its five fixes had run on real machines. So: **how far is each phase of the main job from this hardware's limit, what do the last machines wait for, and at what load do 60 servers fail?** Stragglers and the churn of slow machines appear only among many machines, so it needs the exact size.

## Method

One run at 011cbb5e: 40 billion rows in 8,000 regions, 60 servers, three coordinators, and 4,000 TLS clients on 54 generators. Each is a virtual machine with four cores and 16 GiB. Their network is a tunnel, and the journals' volume a program, both on each machine's own cores. The workload is `kobalt-4tb.json`, cut to 420 s. A local patch of `bench` then ran 15 s at each higher rate. No reply was wrong and no request failed.

The leader prints when the generators finish each step. The shares of time come from `run-host sample`, which reads the kernel's counters, and are means over the machines. They cover whole phases, of which the tails are 0 to 18%. Times inside a server come from its `request_duration_seconds`, in the 29 s before the crash. The disk's 342 MB/s and its sync of 0.8 ms were measured earlier, on two machines of this kind.

## The table

*Computing* is the regiondb process in user mode. *Sending* is its system calls, which are mostly sends and receives, and after the plus sign everything outside the process: the tunnel, interrupts and the journals' volume. *Withheld* is time that the host gave to others. *Disk* is idle time with a disk request pending, and *waiting* the other idle time.

| Phase | Took | The limit, and how it is counted | Half; 90%; the last | Servers: computing; sending; disk; withheld; waiting, % | Generators, the same | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Load, in nine steps | 1,014 s | 49 s to write a server's 16.6 GB. This code's CPU time, on all four cores, needs 600 s | 920; 968; 986 s | 27; 6 + 23; 1; 5; 38 | 20; 4 + 9; 0; 5; 61 | Slower machines: of the last three generators of the six long steps, 13 of 18 lost 12 to 40% of their time, against 3 to 4% for the median |
| Aging, 150 million writes | 57 s | 8 s to write a server's 2.9 GB. This code's CPU time needs 35 s | 56.4; 56.7; 56.8 s | 23; 9 + 25; 3; 6; 34 | 11; 2 + 9; 0; 5; 74 | No tail. Every batch goes to all servers, so all probably waited for the one that lost 45% of its time |
| Filling the caches, in 32 steps | 124 s | 65 s of the generators' CPU time, which check every row | 92; 101; 123 s | 8; 7 + 12; 0; 6; 66 | 37; 2 + 10; 0; 5; 46 | Slower machines: two generators were among the last three in over 20 steps |
| **The main job** | 60 s, by its schedule | 60 s. For single requests see below | | 8; 6 + 36; 2; 7; 40 | 12; 8 + 21; 0; 10; 50 | |
| Its reads: median; p99 | 2.94; 59.4 ms | 2.90; 58.2 ms: echoes on the same connections | A second's stall of a server: 8; 12; 16 ms. Of a generator: 8; 13; 153 ms | 0.03 ms in the server on average, and under 0.6 at the p99 | | A slower machine: the last generator lost 50% of its time |
| Its writes: median; p99 | 10.4; 73 ms | 6.6 ms: two echoes and a sync | | 8.1 ms in the server on average, which waits for the slowest of three copies | | The same |
| Its scans: median; p99 | 6.9; 67 ms | 4.2 ms: an echo, and the 1.3 ms in the server | | | | The same |
| Its slow reads | 954,286 of 15 million | 931,800, at the echoes' share of 6.2% | | | | |
| Its crash | A stall of 111 ms | About 15 ms, estimated as five round trips | | | | Without a fault, the longest stall of 30 s was 101 ms |

The latencies are those of the median second. While a machine waits in the main job, it waits for the next request, because the schedule is fixed. In the other phases a generator waits for its servers' replies; what an idle server waits for then was not traced.

**So in the main job the machines are neither busy with regiondb nor waiting for each other.** The process takes 14% of a server, or 100 µs an operation, and its packets and syncs take 36% outside it. The tail is slower machines, on both sides. A server's share of slow reads correlates with its withheld time at 0.72, and with its load at −0.06.

| A server's withheld time in a second | Under 5% | 5–10% | 10–20% | 20–40% | More |
| --- | --- | --- | --- | --- | --- |
| Such seconds | 14,954 | 3,879 | 3,341 | 2,205 | 383 |
| Its stall: median; p99, ms | 6; 41 | 8; 43 | 11; 51 | 16; 94 | 15; 599 |

## More load

| Times the brief's load | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Completed a second, with echoes | 340,000 | 680,000 | 1,023,000 | 1,332,000 of 1,360,000 |
| Median and p99 of reads, ms | 2.5; 40 | 5.5; 64 | 14; 725 | 31; 14,549 |
| Of echoes | 2.5; 40 | 5.4; 64 | 14; 729 | 31; 12,714 |
| A server's process, cores; µs an operation | 0.58; 102 | 0.68; 60 | 0.80; 47 | 0.94; 42 |
| The rest of its machine, cores | 1.5 | 1.7 | 1.7 | 1.7 |

At three times the load the p99 is that of one generator, which fell behind. At four times, one server with 156 regions was saturated: its process took 36% of the machine, the tunnel and the volume 41%, and its host withheld 16%. Its reads and echoes waited for up to 15 s. The balancer moved one of its regions during that load, and 42 only after 55 s. No request failed, and no server was fenced.

## The hard cases

| Event | Longest stall, ms |
| --- | --- |
| Injected: two crashes; a machine cut off; a pause; a power loss; a rack | 111 and 118; 164; 114; 173; 354 |
| An eviction by handovers | Up to 420; 1,319 beside a clean stop |
| A server is fenced while its host withholds its time, registers again, and gets its regions back within a second | 764, for 3 s |
| The same for a server that also had an evicted one's regions, 1.7 s after another's clean stop | 3,640 |

`check-stop` allowed 11 restarts in 133 s, so [H1004](bug-H1004-check-stop-waits-for-evictions.md) is fixed on real machines. 97 to 100% of the regions had a standby, and 91% around the rack's failure.

## The second question

Those cases led to three changes: an eviction is a fence again, a server that was silent must prove its speed before its regions return, and standbys survive changes of their holders. **Do they remove the stalls of over a second, and does the whole of `kobalt-4tb.json` now run by its documented procedure?** One machine does not have slow hosts that change by the minute, so this needs the same cluster.

## The second run

**The whole workload runs by its procedure, but stalls of over a second remain.** One run of the unchanged `kobalt-4tb.json` at b86a6589, by the same method on new machines, had no wrong reply and no failure among 476 million requests. The final scan of 859 million rows was right. The hosts were worse: they withheld 9% of the median server's time and 43% of the worst one's, and 10% and 53% of the generators'. **So the two runs do not rank the versions.** Four servers were slow when the table was created, and got none of its first regions.

| Phase | Took | The limit | Half; 90%; the last | Servers: computing; sending; disk; withheld; waiting, % | Generators, the same | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Load | 1,316 s | 49 s; 620 s for this code | 1,053; 1,100; 1,288 s | 20; 5 + 18; 0; 9; 48 | 15; 3 + 7; 0; 10; 66 | Slower machines, which lost 26 to 62% of their time. `bench` gives each generator a fixed share |
| Aging | 85 s | 11 s; 43 s | 84.1; 84.7; 85.1 s | 17; 8 + 21; 3; 11; 41 | 6; 1 + 6; 0; 9; 77 | No tail |
| Filling the caches | 171 s | 57 s | 80; 88; 170 s | 6; 6 + 10; 0; 9; 69 | 24; 1 + 6; 0; 5; 63 | Probably a slower machine: one lost 58% |
| **The main job** | 60 s | 60 s | | 8; 6 + 33; 2; 8; 43 | 10; 8 + 18; 0; 12; 51 | |
| Its reads: median; p99 | 2.73; 68.4 ms | 2.70; 66.6 ms | A second's stall of a server: 7; 15; 22 ms. Of a generator: 7; 17; 137 ms | 0.05 ms in the server on average | | A slower machine: the last generator lost 63% |
| Its writes | 9.6; 85 ms | 6.2 ms | | 8.1 ms in the server | | The same |
| Its scans | 6.9; 82 ms | 4.0 ms | | | | The same |
| Its slow reads | 1,609,090 of 15 million | 1,594,200, at the echoes' share of 10.6% | | | | |

Its crash hit a server that had been evicted and owned no region, so **these 60 s show no failover.** Outside the faults' windows of the whole run, 12.07% of the reads and 11.88% of the echoes were slow: 641,340 reads of 340 million above their share.

The targets are the longest stall of the first 30 s, which was 136 ms, plus 100 ms for a crash, 200 for a silent machine, 700 for a rack, and nothing for a return or a restart.

| Fault | Longest stall, ms | In its return, ms | | Cause |
| --- | --- | --- | --- | --- |
| A crash | 144 | 152 | Met; its return missed | |
| Two power losses | 95; 116 | 229; 299 | Met; their returns missed | |
| A machine cut off | 689 | 79 | Missed | Not traced. Such a cut takes about a second to reach all machines |
| A machine paused | 584 | 100 | Missed | The fence came after 440 ms, probably because earlier delays had raised the timeout, and the takeover took 183 |
| A rack cut off | 2,604 | 569 | Missed | Requests took up to 2.3 s on one successor, which had 10% of its time withheld ([H1340](bug-H1340-stall-after-overlapping-failures.md)) |
| A rack with a coordinator | 808 | 740 | Met; its return missed | One of its servers was losing 63% of its time |
| The restart of all 63 nodes, with `check-stop`, in 850 s | 74 for the median server; 554 and 1,905 for the worst two | | Met for most | Not traced. One handover failed after 10 s, because too few machines accepted a copy |

The leader also evicted 85 slow servers, and fenced 33 silent ones that no fault had hit. Of the 1,400 seconds, 52 had a stall above 300 ms, and 12 above a second. The longest, 3,351 ms, was on a server that had 213 regions and lost 62% of its time, until it was fenced as silent. The slowest server of five other such episodes lost 53 to 66%. On average 98 to 99.7% of the regions had a standby in each 100 s, and a server had up to 256 regions, or 1.9 times the mean.

| Times the brief's load | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Completed a second | 340,000 | 681,000 | 1,024,000 | 1,353,000 of 1,360,000 |
| Median and p99 of reads, ms | 2.7; 31 | 5.9; 100 | 15; 864 | 26; 3,736 |
| Of echoes | 2.6; 31 | 5.8; 97 | 15; 852 | 26; 3,736 |
| The worst server's median stall; the worst generator's, ms | 20; 42 | 44; 108 | 234; 627 | 712; 4,357 |

No server stayed saturated this time, and the generators were the limit.

## The third run

[Six trials on one table](tail-on-sixty-servers.md) alternated between 0.6.0 and its successor. The load and the aging are of 0e9eb7a0, and the main job is the 28 s before the first fault of b9903abe's trial. The hosts withheld twice as much as in the second run.

| Phase | Took | The limit | Half; 90%; the last | Servers: computing; sending; disk; withheld; waiting, % | Generators, the same | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Load | 1,635 s | 49 s | 1,137; 1,190; 1,592 s | 20; 4 + 16; 1; 9; 50 | 14; 3 + 6; 0; 8; 68 | Probably slower machines: one generator was among the last three in five of the seven long steps |
| Aging, 90 million writes | 59.5 s | 5 s | 59.0; 59.4; 59.5 s | 18; 9 + 21; 3; 15; 34 | 7; 2 + 7; 0; 11; 73 | No tail |
| **The main job** | 28 s | 28 s | | 11; 8 + 28; 3; 19; 31 | 13; 8 + 17; 0; 25; 37 | |
| The same with 0.6.0, eight minutes later | 28 s | | | 10; 8 + 27; 2; 22; 31 | 13; 8 + 17; 0; 24; 38 | |
| Its reads: median; p99 | 8.7; 287 ms. With 0.6.0, 9.2; 147 | The echoes' 8.4; 279, and 8.9; 141 | A second's stall of a server: 44; 285; 402 ms. With 0.6.0, 35; 100; 123 | | | Slower machines, which lost up to 62%. The higher p99 was not traced. |
| Its writes | 26; 443 ms. With 0.6.0, 28; 210 | 18 ms | | | | The same |
| Its scans | 27; 402 ms. With 0.6.0, 24; 278 | 10 ms | | | | The same |

All targets for the tail are missed. Each link says what stands in the way. Figures for 60 servers are of the last pair of trials.

| Where | Measure | 0.6.0 | Now | Target |
| --- | --- | --- | --- | --- |
| [60 servers](tail-on-sixty-servers.md#what-stands-in-the-way) | Slow machines: longest stall; seconds above 1 s, of 240 | 16.4 s; 55 | 9.4 s; 63 | None above 1 s |
| | Two racks | 0.9 and 3.5 s | 6.5 and 5.1 s | Calm plus 700 ms |
| | Two silent machines | 434 and 508 ms | 510 and 310 ms | Calm plus 200 ms. Not shown, because calm seconds had stalls of 1 to 1.8 s |
| | Three clean stops; their returns | Up to 73; 82 ms | Up to 93; 211 ms | Calm. Likewise |
| | The busiest server's regions: median second; most | 1.57; 1.87 times | 1.48; 1.79 | 1.5 |
| | Relief of a saturated server | Over 40 s | 32 s at 0e9eb7a0; 11 to 12 on one machine | 15 s |
| [`national-slice.json`](tail-of-the-slice.md#what-stands-in-the-way) | Slow reads of 10 million. 0.6.0's `bench` reuses rows. | 6,740; 14,260; 1,965,144 | 29,464; 52,539; 392,189 | A quarter |
| | The same, with reused rows on both sides | 3,256; 8,023; 28,043 | 3,234; 5,571; 6,554 | |
| | Longest read at the crash | 36 to 148 ms | 47 to 91 | 20 |
| | With a silent machine | 106 to 227 ms | 144 to 240 | 100 |
| [The Go client](long-scans.md#what-stands-in-the-way) | A long scan of readings, times that of 0.5.0 | 3.5 to 9.4 | 2.5 to 7.2 | 1.25 |

## What stands in the way

- **Slow reads on these machines.** 98% of them are matched by echoes, and a get spends 0.05 ms in its server. Only a second request to another machine would hide a slow server, which the rule of no reads from a standby forbids. Nothing hides a slow client's machine.
- **Stalls of slow machines.** Detection needs a second of evidence, and at most a tenth of the machines may be evicted. That limit was reached in both runs. [Not evicting at all](slow-machines.md) had fewer reads above 100 ms in a local run, but nearly twice the slow reads.
- **More load.** At four times the brief's, a server's process takes 24% of its machine, and the tunnel and the volume 38%. A request of a mostly idle connection takes three packets, and [TCP cannot do with fewer](request-cpu-floor.md).
- **The load** takes 20 to 27 times the disk's limit. Its servers spend 2 µs a row, half of it on decoding, checking and converting the client's mutations. It is not the main job, and was not worked on.
