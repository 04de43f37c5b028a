# The main job on 60 machines

Virtual machines on an overlay network with a 2 ms round trip, TLS on every port, 4,000 clients with 240,000 connections. [docs/performance.md](../docs/performance.md#the-main-job-on-60-machines) has the figures of the three runs that held.

## Two cores are not enough on this network

The network's tunnel runs on each machine's own cores and costs more than regiondb does. An echo at half the rate kept 45% of a two-core server busy, of which 8 points were the process.

| Servers | Load | Outcome |
| --- | --- | --- |
| 2 cores, 32 generators | full | Collapse: 2.5 million timeouts, 27 false failovers, generator lag 30 s. No reply was wrong, and the final scan of 37.7 million rows was right. |
| 2 cores, 32 generators | 40% | Held, read p99 17 ms. |
| 4 cores, 64 generators | full | Held three times. A server's machine was about 60% busy: 0.65 cores of regiondb and 1.1 of tunnel. |

The collapse had two likely causes, which the change to four cores and twice the generators did not separate. The servers were 85% busy. And each generator had 7,500 TLS handshakes to make on one thread while the load was already running; with 64 generators the cold start still takes about 10 s to drain.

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

## Scaling

At the utility's load per server, a server used 0.68, 0.68 and 0.67 cores in clusters of 6, 20 and 59, with a read p99 of 8, 12 and 19 ms.

The search for the highest rate within a p99 of 50 ms, with generators in proportion to the servers, held 2.59, 2.38 and 1.0 times that load. Every trial that failed was generator-limited. In the large cluster the search began with an overload at twice the rate, and the later trials were also generator-limited, down to 1.09. So linear scaling is shown for CPU per request, and not for the highest rate. The hottest meters all belong to one generator each, whose share grows with the total rate; that is the suspected limit.

## One deep server

One four-core, 16 GiB machine owned 133 regions with 100 million rows of 200 bytes, with `--memory-mib 14500 --bypass-page-cache`, at 5c9b2b4. Two drained servers held the other copies. The disks had 24 GB free. The load ran at 83,000 rows a second with the server's machine 70% idle; its limit was not found.

Gets were uniform, and 98% of block lookups missed the cache. Inside the server, 64% took under 0.5 ms, 95% under 2 ms, 98.5% under 4 ms and 99.6% under 8 ms, while compaction worked off 4 GB of debt on the same disk.

The owner was then killed, and its restart failed because the script started it before the old process had released the directory. With two machines left, writes were refused as they must be, and reads returned only over 16 s, although the assignment took 0.14 s. The final scan was cut short.

The survivors had refused 1.7 million writes in that run. Every waiting write retries up to four times a second, which is more than these machines' tunnels carry, so the retries probably starved the replay. A repeat on one shared machine with 40 million rows and three survivors, had reads and writes back in 1.6 s and a right final scan. That fits the explanation and does not prove it. A longer back-off for long stalls was not tried.
