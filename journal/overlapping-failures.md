# A rack's failure beside evictions

**Result.** On one machine, a rack that failed a second after an eviction stalled reads for 618 to 1,040 ms before, and for 132 to 569 ms now. The target is the calm stall plus 700 ms. [A slow leader and regions without a healthy holder](#what-stands-in-the-way) still miss it on real machines.

## Method

Twelve servers of 768 MiB in six racks shared seven cores of a busy machine with their coordinators, the relay and one generator. Each had 133 regions and 55 to 90 MiB of log. The workload was `kobalt-aged.json` with 20 readings for each of 60,000 meters, at a fifth of its rates, on a memory file system. Three servers were stopped for 12% of the time, in exponential periods of 4 ms.

This kernel has no `netem`, so a local patch made the relay delay each direction by 1 ms. Another made the leader evict a named server, which was also stopped for 60% of the time. A rack failed by SIGSTOP. No request failed and no reply was wrong. The other evidence is the logs of four runs on 24 real servers and one on 60.

| Longest read, ms; replayed regions | 9aad3b94 | d4da5a74 |
| --- | --- | --- |
| A rack, 1 s after an eviction | 618, 836, 618; 31, 11, 22 | 307, 326, 307; none |
| A rack, 1.2 s after the second of two evictions | 651, 1,040, 627; 15, 110, 8 | 137, 569, 132; 0, 47, 0 |

The runs alternated. 250 ms of the 307 are the timeout of a server that has just taken over regions. The fences of up to 460 ms before were [the hold-down](silence-timeout.md).

## The limit of a successor

The only stall above a second in a rack's failure on 24 servers, 1,147 ms, came from three regions without a standby on a slow server. Another server had just reached the limit of 244 regions, so they were evidently its. Five regions of another takeover replayed beside a server with 246. The limit had saved those servers 1 to 2% of their regions, and c86ee87f removed it from recoveries. A clean stop keeps it.

## Replacing standbys

An eviction ends 266 standbys: those of its regions, and those that it held. Each needs a flush. One run each:

| Flushes | Last standby back, s | Region-seconds without one | Slow reads in those 3 s |
| --- | --- | --- | --- |
| Paced, one at a time, after 400 ms (0.6.0) | 2.49 | 324 | 64 |
| Unpaced, one at a time, after 100 ms | 1.30 | 160 | 281 |
| Paced, two at a time | 1.08 | 128 | 224 |
| Unpaced, two at a time | 0.72 | 105 | 90 |
| **The same, with the budget's step for each** (96e770da) | 1.02; later 0.87 to 0.95 | 152; 123 to 130 | 209 |

The step stays because it bounds the commits when thousands of regions need a flush. After a single failure with no slow server, the flushes still await its restart.

## A slow successor

On real machines a promotion took 2 ms at the median and 295 at the p99. One took 538 ms on a machine that lost 67% of its time, and whose writes took 100 to 160 ms. That fits four round trips, where the end of the log needs one.

- The successor often had no connection to the log's holder. The owner's updates now name the servers of its open segments, and the successor dials them in advance. A short read also asks the next holder after 20 ms instead of 300 (85fa2dd3).
- A successor that answers late is left out of the activation. It then read its manifests and the log's state, although it had promoted its regions already. The later announcement now names the stored activation, which proves that state (d4da5a74).

Here 24 servers had TLS and no aged logs, and three had round trips of 80 ms and were not evicted. Three servers fell silent in each run.

| Version | Last region open, ms after the fence | Longest read, ms |
| --- | --- | --- |
| Neither | 321 to 430 (6 faults) | 241 to 434 |
| The first change alone | 325 to 451 (6) | 232 to 500 |
| The second alone | 218 to 357 (3) | 326 to 371 |
| Both | 158 to 233 (9) | 217 to 340 |

The two waits overlap, so the first change gains nothing by itself. Six of the last row's faults did not alternate with the others. The hedge was only tested in simulated time.

## The last healthy holder

On 60 servers at 0e9eb7a0, a server was evicted 4 s after a rack's cut. Of its 198 regions, 58 needed another replica set, and 60 were replayed. Their new owners read the files from evicted servers, took up to 12.9 s to open them, and then up to 5 s for a read. An eviction now waits up to 15 s until every region has its standby or most of its files on a healthy server. Only a test in simulated time shows that. A first version waited without a limit, and in 2 of about 110 runs of that test it still waited after two minutes. There the flush's manifest was stored, but the owner had not learned that after 15 s. The test delayed each such commit by a second, which showed [H2800](bug-H2800-quick-reads-starve-slow-commits.md).

In the next run on those servers, about 70 evictions in 240 s often followed each other within a second. Regions were replayed in 38 of those seconds, for up to 7.7 s. So an eviction also waits up to 4 s until each region has a reported standby, unless the server's mean latency is 250 ms or more. In simulated time, two evictions 100 ms apart replayed regions in 5 of 10 runs before, and in none of 80 now. The price is up to 4 s more on the slow server.

## A cheaper replay

A replay takes 190 to 590 ms on real machines, and over a second on a slow one. Neither attempt shortened it.

| Attempt | Longest replay, ms; the control's |
| --- | --- |
| The holder reads each chunk once for all successors (f93578a6, removed by 7155a61c) | 456, 708; 721 |
| Up to 32 segments at once instead of 8, with a slow link and 95 MiB of log | 571; 554 |

I expected twelve successors to share a log. The regions without a standby go to three or four, and the cache's new memory cost what the sharing saved. The second attempt had only 12 segments, so it says little about a full log.

| Not built | Reason |
| --- | --- |
| A standby on both other holders | It would close the remaining second, for 7% of CPU time and 320 MiB, always. |
| The hottest regions first | All wait for the same read of the log, and then take milliseconds each. |
| Skipping the flushed start of the log | The regions that lack a standby are those that have not flushed. |

## What stands in the way

- **A slow leader.** In the run on 60 servers, the leader after the first rack's failure lost 50 to 60% of its time. Its recoveries took 240 to 1,420 ms until their announcement. A slow coordinator keeps its role.
- **A region without a healthy holder** reads its blocks from slow machines, also with a standby. Only an eviction can wait; a failure cannot.
- **The second after a failure**, and two more if the failed server does not return, because its peers wait that long for its standbys.
- **A slow successor** still needs two or three of its own round trips.
