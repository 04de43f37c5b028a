# The main job on 60 machines

**Result.** The release candidate of 0.4.0 held the full load on 1 TB through an upgrade and every fault, with no wrong reply and no failed request. **It met only one latency target in full.** A crash cost 0.5 s, a rack 4.3 s, a server's return up to 2.2 s, and the upgrade 6.5 s. Nothing was fixed or rerun afterwards. [That run](#the-release-candidate-of-040) comes first, and those of earlier releases after it.

All ran on virtual machines, on an overlay network with a round trip of 2 to 4 ms. They had TLS on every port, and 4,000 clients with 240,000 connections.

## The release candidate of 0.4.0

One run of `kobalt-terabyte.json` at 26ca1b8, for 1,290 s, with `--echo-fraction 0.04` and a final scan of 1 in 20 meters (518 million rows). The 60 servers, three coordinators and 40 generators had four cores each. Release 0.3.0 loaded the table, in 330 s, and aged the servers. Each node received its rack, one of six, with its upgrade.

Over the whole run, reads had a median of 4.7 ms and a p99 of 45.1, and echoes 4.6 and 43.3. Writes had 15.7 and 72. The servers used 44 cores, and at most 8,028 MiB each.

**The workload's windows for the two restarts, 440 and 640 s, were estimates made before any run, and both were too short.** The faults were therefore injected later than the workload says. The report's figures by fault describe the wrong seconds, so those below come from its timeline, the nodes' logs and 5 s samples of each machine. The servers' lines on slow requests were not kept.

Only 92 seconds were *calm*: not near a fault, a fence, a start or a move. Their longest read took 119 ms in the median second and 324 ms in the worst, and their median get p99 was 36 ms.

| Second | Event | Target | Longest read; write, ms | Worst second's get p99, ms | Result |
| --- | --- | --- | --- | --- | --- |
| 20–763 | Upgrade from 0.3.0 | No failed request | 6,521; 7,635 | 2,392 | None failed, but [requests stalled](#one-successor-with-twice-the-regions) |
| 790 | A crash | 200 ms | 522; 524 | 156 | **Missed** |
| 802 | That server returns | | 1,188; 1,204 | 95 | |
| 810 | A silent machine | 300 ms | 270; 301 | 39 | Met by the reads, **missed** by the writes |
| 821 | That server returns | | 1,098; 1,122 | 43 | |
| 834 | A rack with a follower is cut off | 1 s | 4,325; 4,391 | 651 | **Missed** |
| 864 | That rack returns | | 393; 383 | 89 | |
| 895–915 | The leader and a follower are paused | No effect | 270; 274 | 55 | Met; the leader stayed |
| 925–1,290 | Rolling restart, of three coordinators and only 11 servers | The calm 324 ms | 2,245; 2,228 | 111 | **Missed**, and not finished |

The last target was a p99 of other regions within twice the calm one. This run cannot separate those regions. The p99 of all gets stayed within 72 ms only for the silent machine and the paused coordinators, so the target is **not shown**.

### The crash and the silent machine

The crashed server was fenced after about 25 ms, and its routes were committed after 55. Reads of that second took up to 238 ms, and those of the next 522. Neither was traced. The silent one was fenced after about 130 ms, and its routes were committed after 170.

### One successor with twice the regions

Both stalls of over 4 s coincide with one server that held about 300 regions, where the mean is 133.

- **Seconds 396 to 406.** A server was evicted at 388, after which two others had 199 and 212 regions. The second, still on 0.3.0, stopped for its upgrade at 396, and the first then had 299. Its machine was 75% busy, and the host withheld another 10%. Its own regions and those of the other two had the run's three longest reads. Echoes took up to 4.6 s, with the same p99 as gets, so requests queued before any database work.
- **The rack.** All ten servers were fenced, and all routes committed, within 0.5 s of the first fence. But reads took over 1 s for four seconds. The server with the most requested regions had been evicted 3 s earlier. One survivor went from 149 to 291 regions, and no other had over 218. The three longest reads were on its own regions, and those of the evicted server and of a lost one, many of which it held. Its machine was 71 to 73% busy. Echoes took at most 0.85 s, so a queue does not explain all of it; the rest was not traced.

**The table kept the narrow spread that 0.3.0 gave it.** In 88 returns, a server's regions came back from 2 to 14 peers, 6 in the median, and one peer had up to 73 of them. The ring of 0.3.0 ignores racks, and it uses only those of a server's six copysets that happen to span three. Such sets are valid, so this release does not change them. Its own ring alternates the racks, and gives each of 60 servers in six racks all 12 peers. The remedy is for the balancer to move an owner's regions onto its unused copysets. It is not built, and a table that this release placed has not run on 60 machines.

### Stalls while regions return

Reads exceeded 0.9 s in 18 periods, and in all but the rack's, regions were returning to a preferred owner. Six such periods came after the finalization: after the crash, the silent machine, two of the 11 restarts, and two ends of an eviction. Each began 1 to 3 s into the return, lasted 2 to 4 s, and had a longest read of 1.0 to 2.2 s. In those seconds the get p99 stayed under 100 ms, so under 1% of the requests stalled.

The longest echoes of those periods took 0.8 to 1.7 s, so the wait precedes the database work. The receiving machines were 61 to 76% busy, with 4 to 11% withheld. Three of the six had no new process. The cause was not traced then; [the clients' TLS handshakes](returning-servers.md) reproduce it. [Returns also cause the slow reads](rolling-restart.md#results) of a restart on one machine, which take at most 53 ms.

### Evictions of slow machines

Five servers were evicted 19 times, once in the warm-up. No server was fenced as silent without a fault. The hosts withheld 3.5% of the median server's time over the run, and 1 to 3% at those moments.

| Evictions | Withheld in the worst sample of the 5 s before each | Over the run | Response time, ms |
| --- | --- | --- | --- |
| 8 | 12–33% | 12.4% | 23–43 |
| 5 | 23–45% | 12.3% | 20–62 |
| 4 | 8–31% | 4.4% | 31–70 |
| 1 | 31% | 3.7% | 151 |
| 1 | 20% | 6.9% | 36 |

Their peers answered in 3 to 8 ms. So no evicted machine is shown to have been healthy, but three evictions, at 8 to 13%, are doubtful: three other servers lost 12 to 14% over the whole run and were never evicted. The first row's regions also had 1.6 times the median server's reads, which may have added to its response time. A machine passes its probation while idle, so the same ones were evicted again. The longest read within 2 s of an eviction took 0.2 to 0.7 s in 14 cases, and 1.9 to 3.3 s in four, all during the upgrade.

### Why `check-stop` waited

A server's step usually took 5 to 12 s. Eight checks waited for 36 to 121 s: 320 s of the upgrade, and 234 of the restart's 365. `--wait` prints no cause, but the check refuses while regions have yet to return to another server, and the logs show such returns during every wait.

- Four waits in the upgrade ended after 60 s, when cluster version 1 stops returning regions to a restarted server.
- The other four ended within 4 s of the last return. Regions came back at 0.6 to 4 a second, instead of the usual 20. The longest wait was for a server of the rack that had been cut off.

A region returns only once each of its files has three copies, so repair may have set that rate. The records do not show it: not traced.

### Copied bytes

One copy of the table has 193 GiB. The report's 10 and 37 GiB belong to the wrong windows. By the samples, servers copied 19 GiB during the upgrade, 9 during the faults and 26 during the restart.

- **The upgrade** also introduced the racks, so repair had to spread copies over them. Whether it had finished before the rack was cut off was not recorded, and its share was not separated from those of ten evictions and of the restarts.
- **From second 829** the balancer gave 1,069 regions other replicas, because some disks were fuller than others; it does so only after the finalization. The disks had 5 to 21 GB free. One copy of that many average regions is 26 GiB, of the 35 copied since the finalization. So this run does not show what a restart alone copies.

## With echoes in the same run

These runs led up to release 0.3.0. The calm tail is not the database's: reads are within 1.05 times the echoes beside them. No request failed and no reply was wrong. The runs found three defects, which are fixed; the terabyte was not loaded again afterwards.

The rig was that of [the first terabyte run](#one-terabyte), on other machines, at ddfda9a with `--echo-fraction 0.04`. The hypervisor withheld 3% of the median server's time and 16% of the worst one's. Each column is one run.

| | 10.0 billion rows, aged | 303 million rows, on a volume that loses unsynced writes |
| --- | --- | --- |
| Load; measured | 229 s; 110 s | 12 s; 50 s |
| Calm median: reads; echoes | 3.9; 3.8 ms | 3.6; 3.5 ms |
| Calm p99: reads; echoes | 47.1; 47.6 ms | 17.7; 17.4 ms |
| Calm share over 10 ms: reads; echoes | 8.44%; 8.09% | 6.44%; 6.25% |
| Median write; scan | 12.9; 11.3 ms | 11.7; 11.3 ms |
| Server cores; peak resident memory | 44.0; 7,755 MiB | 35.9; 1,037 MiB |
| Final scan | 1 in 20 meters, 514 million rows | All 324 million rows |
| False failovers | None | None |

The terabyte's calm time includes 18 s of a slow machine that was not evicted. Before that, the median second's get p99 was 16.6 ms, and the echoes' 16.5.

By server, the reads' p99 was 0.89 to 1.11 times the echoes', and their slow share 0.96 to 1.15 times. The slow share itself ranged from 2 to 24%, and its correlation with withheld time was 0.62. The excess of 79,000 slow reads is spread thinly, and fits the 0.1 ms that a get adds to an echo. The largest part, 7%, was on the restarted server. An echo passes through the generator and the server process, so this does not separate their scheduling from the network.

| Fault | Fenced after | Longest read, write | Catalog requests per client |
| --- | --- | --- | --- |
| Crash | 160 ms | 1,318, 285 ms | 1.01 |
| Cut from all machines | Unknown: it took effect seconds late | 531, 551 ms | 1.03 |
| Two crashes at once | 132 and 176 ms | 590, 597 ms | 1.85 |
| 60 ms of delay and 3% loss, for 23 s | **Never** | 779, 747 ms | |
| All clients replaced | | 2,898, 2,754 ms | 2.00 |
| Small table: two power losses, 22 s apart | Under 0.5 s | 1,710, 1,529 ms; 625, 653 ms | 1.02; 1.04 |

### What broke

- **The slow machine kept its regions.** A new rule counted a server as busy if half a thread waited for a core, and 0.3 to 0.6 wait here under the ordinary load. With 626bea8, the same delay on the same machine was evicted after 1.5 s, on a table of 48 million rows.
- **The supervisor surrendered 131 to 140 ms after each crash.** It dialed the coordinators only then, probably behind the packets of 4,000 closing connections. It now stays connected. On 48 million rows, five surrenders took 5 to 37 ms and the fences 25 to 65, against 184 and 201 ms for a server without the change. The four runs with a report had longest reads of 249, 294, 317 and 331 ms, against 368. The routes were committed within 90 ms; the rest was not traced.
- **A few requests took a second longer than all others** in each run's first fault: the other gets of the crash took at most 286 ms. A poll that begins in a cold start doubles its probe timeout at each slow server, and kept it for its whole minute; 1,318 ms fits a timeout of 1,280. The timeout is now measured again. A simulated test shows the defect and the fix, but the cause was not confirmed on the machines.

Of seven later runs of 22 s, four evicted one server without an injected fault. It was the same machine each time, from which the hypervisor had begun to withhold 20 to 64% of the time. It answered in 25 to 64 ms and its peers in 4 to 11, so the rule was left as it is.

## One terabyte

Sixty four-core servers held the full load on 1.01 TB through every fault, with no wrong reply and no failed request. The longest read was 0.39 s after a crash, 0.6 s after two and 1.02 s after a cut, against targets of 0.3 and 1 s, and servers without an injected fault were evicted as slow.

`tools/run-host` started three coordinators, 60 servers with default settings (8 GiB, page cache on) and 48 generators, all on four-core machines. Each figure is from one run. The hypervisor withheld 4% of the median server's processor time, and 32% of the worst one's. The builds also logged each slow round of an examination.

| | `kobalt-terabyte.json` | Small table |
| --- | --- | --- |
| Code | 6e86c73 with 989a365 | 3c837d7 with the new [limit for busy servers](#evictions) |
| Rows; one stored copy | 10.0 billion; 204 GB | 303 million; 7 GB |
| Load | 259 s, 38.6 million rows a second | 18 s |
| Aging | 150 million writes in 54 s; caches full after 42 s more | 18 million writes |
| Measured | 110 s at 330,000 operations a second | 55 s |
| Calm read p50, p99, p99.9 | 4.7, 35, 218 ms | 4.7, 34, 177 ms |
| Reads over 10 ms, faults included | 14.6% | 20.4% |
| Median write; median scan | 17.7 ms; 30.7 ms | 17.2 ms; 29.7 ms |
| Cores of all servers; of the generators | 48.7; 45.7 | 44.2; 49.2 |
| Peak resident memory | 8,010 MiB | 1,399 MiB |
| Final scan, all right | A sample of 1 in 20 meters: 514 million rows in 5.5 s | All 324 million rows |

On the terabyte, the median server's machine was 37% idle, and the fullest disk kept 14 GB free, so time set the depth. A read merged 1.28 sources, and 35% of block lookups missed the cache. Inside a server, the mean get took 0.07 ms and the mean write 15 ms. The coordinators used 0.5 to 0.7 cores and 170 MiB each.

### Faults

| Fault | Fenced after | Last region open after | Longest read, write | Catalog requests per client | Target |
| --- | --- | --- | --- | --- | --- |
| Crash | 66 ms | 259 ms | 389, 447 ms | 1.04 | 300 ms: not shown |
| Cut from all machines | 0.4 s | 0.8 s | 1,023, 1,114 ms | 1.08 | 1 s: missed narrowly |
| Two crashes at once | 50 and 167 ms | 320 ms | 597, 668 ms | 2.08 | 300 ms, 2 requests: missed |
| 60 ms of delay and 3% loss | 2.3 s | | 544, 757 ms | | 5 s: met |
| Small table: crash | 73 ms | | 267, 290 ms | 1.06 | Met |
| Small table: power loss, restart after 7 s | Under 0.5 s | | 595, 667 ms | 1.11 | Met |

The terabyte's crashed and cut servers had 7.0 to 7.6 GiB resident and 255 to 258 MiB of log. Standbys served 1,463 of 1,464 takeovers. Unaffected reads had a p99 of 26 to 50 ms.

- **The longest request is a noisy measure here.** It covers all 60 servers for 5 s, and the longest get of a second without a fault took 65 to 520 ms, 186 in the median. Requests scheduled in the first 1.1 s after the crash took at most 250 ms to read and 270 ms to write. The 389 ms came in the next second, and was not traced.
- **The cut** waited for one successor, whose machine was evicted 5 s later with 46% of its time withheld. The other eleven had opened their regions 225 ms earlier.
- **Two crashes** were two failovers, because one supervisor revoked its lease after 133 ms instead of 5. Each ends the clients' polls. Neither that delay nor the 280 ms after the last region opened was traced.
- **The slow machine** needs 1 s of confirmation. Its first slow round ended 1.2 s after the delay began; the earlier time was not traced.
- **A cold start** of all clients had a read p99 of 2.9 s in its first second, and a longest read of 6.4 s. The generators were then the limit.

### Evictions

No lease expired without a fault, even at 85% busy during the load: the median remaining lease stayed between 337 and 369 ms. No node logged a relay. But ten evictions had no injected fault, in 13 minutes of running.

| Count | Machine | Judgment |
| --- | --- | --- |
| 8 | The hypervisor withheld 26 to 49% of its time. It answered in 26 to 277 ms, or synced in 197 ms. | Slow in fact. They cost up to 0.9 s of reads. One machine was evicted three times in one run, because it passes probation while idle. |
| 2 | About 80% busy with the TLS handshakes of a cold start, with 8 to 11% withheld | False |

A saturated server used only 36 to 54% of its four processors, because the tunnel and the hypervisor took the rest, so the limit of 60% did not call it busy. A third of the processors now counts too, if that is over 1.2 cores; the machine with the injected delay used 0.8 to 1.1. Before the change, each of two cold starts had a false eviction. After it, neither of two had. The delay was not injected again.

### What broke in the benchmark

- One generator lagged for 5 s in the cold start, which ended the first run and dropped its table. Generators on other machines may now lag, and the report says so.
- Four ingestion workers per server waited for round trips, and wrote 28 MB/s to each disk. Twenty write 53 MB/s, with the servers' machines 85% busy. Each step still waits for the slowest generator and server.
- An unplanned eviction was matched with the first kill, which shifted the labels of the later faults. The table takes each window by its server's name, and the slow machine's figures from the timeline. An eviction now matches only a throttle.

Not run: 4 TB, 1,000 machines, and the repair after a crash, which waits up to 5 minutes.

## Two cores leave no reserve on this network

The network's tunnel runs on each machine's own cores and costs more than regiondb does. An echo at half the rate kept 45% of a two-core server busy, of which 8 points were the process.

| Servers | Load | Outcome |
| --- | --- | --- |
| 2 cores, 32 generators | full | Collapse: 2.5 million timeouts, 27 false failovers, generator lag 30 s. No reply was wrong, and the final scan of 37.7 million rows was right. |
| 2 cores, 32 generators | 40% | Held, read p99 17 ms. |
| 4 cores, 64 generators | full | Held three times. A server's machine was about 60% busy: 0.65 cores of regiondb and 1.1 of tunnel. |

The collapse had two likely causes, which the change to four cores and twice the generators did not separate. The servers were 85% busy. And each generator had 7,500 TLS handshakes to make on one thread while the load was already running; with 64 generators the cold start still takes about 10 s to drain.

### Six two-core servers

Later runs gave six servers the main job's load each, 33,000 operations a second in all, from 4,000 clients in six generators. Every run begins with 4,000 TLS handshakes a server under the full load. Rows are in the order of the runs, and all but the first used the same machines.

| Commit | False failovers after the cold start | Outcome |
| --- | --- | --- |
| 3071057 | 11 | Collapse: 994,277 of 2 million operations failed. The final scan was right. |
| 587ab20 | 5 | Collapse: 299,931 of 1 million failed. The final scan was right. |
| a0e5f94 | none | Held, read p99 42 ms. |
| 259c224 | none | Held, 39 to 49 ms. Stopped after 30 s. |
| 587ab20 | from 7 s on | Read p99 15 s and rising. Stopped after 30 s. |
| 259c224 | none | Held, 42 ms. Stopped after 25 s. |
| a0e5f94 | from 14 s on | Read p99 up to 11 s, and 289 ms when stopped after 30 s. |
| 587ab20 | none | Held, 38 ms. Stopped after 25 s. |
| 259c224 | none | Held, 37 ms. Stopped after 25 s. |
| a0e5f94 | one | Read p99 up to 15 s, and 1.2 s when stopped after 25 s. |
| 383043b, the code of 259c224 | none | Held, 36 to 46 ms, and then a kill: the longest read took 4.9 s, unaffected read p99 was 360 ms, and nothing failed. The final scan was right. |

The second and third rows looked like a regression. The repeats did not support that: either commit can lose a lease in the cold start, and the failover then overloads the other servers. Every run without a false failover held the load. 259c224 keeps heartbeats going under overload, and had none in four runs, against five of seven runs before it. Those are few runs.

A server's machine is about 83% busy at this load, including 12 to 16 points that the hypervisor withholds, so five survivors need seconds to drain a failover's backlog. Sixty two-core servers were not run again.

## The tail is the network's

The echo's p99 was 37 ms, and 8.1% of its requests took over 10 ms. regiondb's calm p99 in the minutes around it was 19 to 22 ms, with 5.6 to 8.8% of reads over 10 ms. The echo being slower shows how much the network varies. The goal of at most 10,000 slow reads above the echo's count cannot be resolved against a floor of 1.2 million that moves by hundreds of thousands.

## Unaffected reads stall during a failover

In all three runs, reads of regions that the lost server did not own had a p99 of 460 to 490 ms in the fault's window. The count fits its 12 peers stalling for about 0.6 s while they replay. This was not traced on these machines.

8e465cc then made nodes start with four processors and grow on scheduling delay ([processor-share.md](processor-share.md)). The kill, before and after, on different sets of machines:

| Commit | Calm read p50, p99; the echo's, ms | Slow reads; the echo's share | Longest read, ms | Unaffected p99, ms | Generator cores |
| --- | --- | --- | --- | --- | --- |
| d4908e4 | 3.3, 21; 2.8, 37 | 8.8%; 8.1% | 1,638 | 473 | 29 |
| e2cbf3b | 7.3, 82; 5.0, 57 | 35%; 21% | 1,303 | 48 | 42 |
| a0e5f94, generators with `GOMAXPROCS=1`, 59 servers | 5.1, 27; 3.9, 25 | 19%; 14% | 1,188 | 29 | 29 |

In the second row, two generators with four threads each competed with the tunnel for four cores.

### With the minimum of two processors again

At 3071057 a server runs on two processors, and on all four for 2 s from a takeover ([cold-failover.md](cold-failover.md)). The stall did not return. These runs used one set of machines in this order, each with a new cluster and 33 million rows. None had a wrong reply, a failed request or a false failover.

| Commit | Fault | Calm read p50, p99, ms | Slow reads | Unaffected p99, ms | Longest read, write, s | Reads a second on the lost server | Catalog requests per client | Server cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3071057 | kill | 6.4, 97 | 30.5% | 124 | 1.23, 1.24 | 3,901 | 1.4 | 39.5 |
| a0e5f94 | kill | 6.6, 147 | 32.2% | 189 | 2.18, 2.22 | 4,306 | 1.9 | 41.5 |
| 3071057 | none, echo | 5.1, 50 | 21.2% | | | | | 15.8 |
| 3071057 | silent cut | 4.4, 52 | 16.4% | 67 | 2.43, 2.53 | 4,026 | 1.6 | 39.1 |
| 3071057 | power loss | 5.4, 55 | 27.3% | 82 | 2.11, 2.14 | 6,598 | 1.3 | 39.0 |
| a0e5f94 | kill | 5.5, 97 | 25.3% | 104 | 1.12, 1.04 | 4,402 | 1.0 | 41.1 |
| 3071057 | kill | 5.2, 104 | 21.5% | 97 | 1.13, 1.13 | 4,540 | 1.2 | 38.4 |
| 3071057 | none, echo | 4.8, 72 | 19.6% | | | | | 15.6 |

Unaffected p99 is 0.9 to 1.5 times the calm p99 at 3071057, and 1.1 to 1.3 times at a0e5f94. At d4908e4 it was over 20 times.

The hosts were contended, and the least round trip was 3 ms. The hypervisor withheld 2 to 10% of the median server's processor time, and 29 to 59% of the worst one's. The two worst machines were replaced before the power loss, but others then lost as much. So these runs exclude a stall of 470 ms, and cannot resolve one of tens of milliseconds or rank the two commits by latency.

3071057 used 5 to 7% less server CPU, and stored 0.89 GB a copy instead of 1.73. Its files are smaller, so the benchmark's limit on rewritten bytes allowed about 360 compactions a run instead of 75.

The windows of these faults begin 2 s before the fence (`--fault-times events`), and the echoes ran for 40 s instead of 60.

## Scaling

At the utility's load per server, a server used 0.68, 0.68 and 0.67 cores in clusters of 6, 20 and 59, with a read p99 of 8, 12 and 19 ms.

The search for the highest rate within a p99 of 50 ms, with generators in proportion to the servers, held 2.59, 2.38 and 1.0 times that load. Every trial that failed was generator-limited. In the large cluster the search began with an overload at twice the rate, and the later trials were also generator-limited, down to 1.09. So linear scaling is shown for CPU per request, and not for the highest rate. The hottest meters all belong to one generator each, whose share grows with the total rate; that is the suspected limit.

## One deep server

One four-core, 16 GiB machine owned 133 regions with 100 million rows of 200 bytes, with `--memory-mib 14500 --bypass-page-cache`, at 5c9b2b4. Two drained servers held the other copies. The disks had 24 GB free. The load ran at 83,000 rows a second with the server's machine 70% idle; its limit was not found.

Gets were uniform, and 98% of block lookups missed the cache. Inside the server, 64% took under 0.5 ms, 95% under 2 ms, 98.5% under 4 ms and 99.6% under 8 ms, while compaction worked off 4 GB of debt on the same disk.

The owner was then killed, and its restart failed because the script started it before the old process had released the directory. With two machines left, writes were refused as they must be, and reads returned only over 16 s, although the assignment took 0.14 s. The final scan was cut short.

The survivors had refused 1.7 million writes in that run. Every waiting write retries up to four times a second, which is more than these machines' tunnels carry, so the retries probably starved the replay. A repeat on one shared machine with 40 million rows and three survivors, had reads and writes back in 1.6 s and a right final scan. That fits the explanation and does not prove it. A longer back-off for long stalls was not tried.
