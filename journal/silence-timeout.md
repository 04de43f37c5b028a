# The silence timeout on hosts that withhold time

**Decision.** After a needless fence, only the fenced server has a timeout of 450 ms for two minutes. Its lease and its accusations of others stay as they are. The estimator remains 50 ms plus four times the largest recent delay.

## Problem

On 60 servers, [a paused machine](where-the-time-goes.md#the-second-run) was fenced after 440 ms and stalled reads for 584. The guess was that its own delays had raised its timeout. That was wrong: 440 ms is the hold-down, 50 plus four times an assumed 100. It applied to every *replica* of a needlessly fenced server, and an eviction often counted as such a fence. It also raised their leases to 500 ms, for which the seals waited, and delayed their accusations of all other servers.

In three runs of 24 real servers before this change, over a quarter of the sampled timeouts were exactly 450 ms in 11 of 39 half minutes, and over half in 4. In the others their median was 56 to 107 ms.

## Options

Twelve servers on seven cores, by [this method](overlapping-failures.md#method). For 40 s, a server was stopped every 1 to 4 s, for a log-uniform 20 to 500 ms. Then two servers fell silent in turn. Each cell is one run with the same draws: first with the stalls on three servers, then on all.

| Who holds down | Needless fences | Slow gets in 46 s | Longest read at a silent machine, ms |
| --- | --- | --- | --- |
| The replicas (0.6.0) | 2; 3 | 844; 1,316 | 178 and 516; 508 and 485 |
| **The fenced server** (9d220ba3) | 2; 8 | 1,055; 1,745 | 92 and 117; 161 and 510 |
| Nobody (8ab7e146, removed by 5485f2d9) | 3; 11 | 827; 2,475 | 103 and 110; 103 and 121 |

So the price is paid where long stalls hit all servers alike: each is fenced once in two minutes. The 510 ms are a server that had itself been fenced before.

A first version held down after any stall that exceeded the timeout, fenced or not. By the samples of the real servers, that would have covered up to 17% of the time, because the supervisor's lease bridges most such stalls.

## Other estimators

On each of 24 real servers, a program slept for 10 ms at a time and recorded its delays, for 420 s: 558 above 40 ms, 37 above 100, none above 200. Three servers at a time also lost half of their time to spinning threads. A model replayed the traces. It omits the network and the server's own queues, so its timeouts are lower than the real ones, and with so few fences it only excludes large gains.

| Base, ms; factor; half-life, s | Needless fences | Timeout: median; 90th percentile, ms | Time above 200 ms |
| --- | --- | --- | --- |
| 50; 4; 2, and the replicas hold down | 1 | 59; 218 | 10% |
| **50; 4; 2** | 1 | 56; 104 | 3% |
| 50; 3; 2 | 1 | 54; 90 | 2% |
| 50; 2; 2 | 6 | 53; 88 | 7% |
| 50; 2; 10 | 1 | 59; 94 | 2% |
| 50; 2; 30 | 1 | 65; 115 | 3% |
| 100; 2; 2 | 0 | 103; 126 | 1% |

None gains over 15 ms at the 90th percentile, so the constants stay. No safety rule depends on them.

## What remains

A machine that falls silent while it is slow has a timeout of 400 to 1,500 ms, and one in its hold-down 450. A server that has taken over regions in the last second has 250. Each misses the target of the calm stall plus 200 ms.
