# How many processors a node uses

## Problem

While a Go process has idle processors, each goroutine that wakes starts a thread that searches all of them for work. An echo at 40,000/s costs 23 µs with `GOMAXPROCS=1`, 36 with 4 and 84 with 32 ([rpc-read-path.md](rpc-read-path.md)). Six servers that each assumed all 32 cores used 16.8 of them and served 60% of `kobalt-tenth --rate-scale 10`.

## Options

| Option | Result |
| --- | --- |
| The runtime's default | The figures above. |
| `localcluster` sets `max(2, cores/2/servers)` (42be8e9, removed in 92e3883) | A guess that helps only local clusters. It caps six servers at 12 cores however uneven their load, and gives a recovery no extra core. |
| **Each node follows its own load** | Chosen. It also covers a server alone on a large machine. |

`processors.FollowLoad` samples the process's CPU time every 50 ms. One saturated sample adds half to the count. Otherwise the count is set every 500 ms for 75% utilization, and falls by at most a quarter. A change stops the world, so the count should be steady under a steady load. An explicit `GOMAXPROCS` turns all this off.

The least count is 2. With one processor, every scan page, flush slice and collection would delay gets; I did not run that.

## Bulk work

The scheduler polls the network promptly only while a processor has nothing to run. Scans were limited to half of the processors from the start, but replays were not: after a kill, up to 32 ran at once on two processors, and reads of regions that had not moved had a p99 of 16 ms.

Now each kind passes a `Gate` that admits half of the current processors. That alone would never look like saturation, so a recovery or a disk-bound scan load would stay on one core. A backlog at a gate therefore counts as a saturated sample.

The gate's gain is not shown. The runs after it were limited by the generator, and on 60 machines with four cores each, the p99 of unaffected reads still rose from 21 ms to about 470 ms during a recovery. Loading log chunks for other servers and warming files pass no gate, and are the next suspects.

## Figures

With the count following the load, the six servers held the whole of `--rate-scale 10` on 11.3 cores ([server-capacity.md](server-capacity.md)), and `kobalt-tenth` fell from 5.6–6.0 cores to 4.6 ([baseline.md](baseline.md)). Both comparisons include other changes. A target of 55% instead of 75% cost 1% more CPU, and did not clearly change the latency.
