# The main job on 60 machines

Virtual machines on an overlay network with a 2 ms round trip, TLS on every port, 4,000 clients with 240,000 connections. [docs/performance.md](../docs/performance.md#the-main-job-on-60-machines) has the current figures.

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
