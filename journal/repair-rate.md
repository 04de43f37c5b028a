# The rate of repair

**Decision.** Each owner repairs six regions at once, and sends part of a large backlog to other servers than the one that lacks it. The rate is now part of [one budget](background-budget.md). The grace period grows with the bytes at stake, up to 5 minutes.

## Problem

A server that returned empty was the only target, with a fixed limit of 64 MiB/s: 50 minutes for 200 GB. A reboot of over 30 s started a rebuild of all its files.

## Measurement

Six servers on one shared machine and disk, with a load average near 100, and 48 regions of random values without clients. One server is killed and started with an empty directory. The time runs from that start until no server counts an under-replicated file. Three wipes each; the versions ran one after the other.

| Version | Lost | Seconds | MiB/s |
| --- | --- | --- | --- |
| 0.2.0 | 1.8 GiB | 29.5, 29.6, 36.3 | 50-60 |
| Streams and the adaptive limit | 0.45 GiB | 11.6, 12.2, 12.9 | 37-39 |
| And no suspicion of a starting process | 1.6-1.8 GiB | 4.4, 5.8, 6.0 | 273-373 |

The second row was a surprise. A server registers before it opens its store, so the first audit was refused, and that failure made the owners avoid it for 10 s. Most files then arrived within a second.

The medians differ by a factor of 5.1. Dividing 200 GB by those rates gives 8.5 to 12 minutes instead of 53 to 64. The extrapolation assumes that separate machines are no slower than one shared disk. It takes no credit for further targets: each owner had 360 MiB for the wiped server, so almost nothing was diverted. Only a test in simulated time shows that part, in which 24 regions take under 8 s where the wiped server alone needs 23.

## When reads suffer

The engine's latency histogram omits the wait for a processor and the network, which is where a copy hurts. The runtime's scheduling delays are per process, so tests in simulated time could not use them. The limit uses two other signals: the time of block reads against their mean before the copy, and the time of an empty call to the peer, on a connection of its own, against its minimum.

The lower bound is the old fixed limit. On a machine that is always noisy the signal never clears, and repair must not be slower there than it was.

In one local run with 6,250 reads a second, a wiped server's 415 MiB were restored in about 2 s. The get p99 was 5.3 ms in the worst of those seconds, and 2.1 to 2.6 ms before the fault.

## Two hours

Under the main job's full load, 12 peers [restored](four-terabytes.md#three-copies-again) 290 MB/s, near the budget's floor of 16 MiB/s each. So 4 TB would take 3.8 hours, or longer on noisier machines. The peers were not the limit; their budgets were.

| Option | Assessment |
| --- | --- |
| More peers | Each further copyset is another triple of failures that loses data, and the rate would still have no bound. |
| A floor from the owner's backlog | The receiver has a budget too, and knows no backlog. |
| A floor from the bytes that each server stores (chosen) | It needs no message. Each of 12 peers sends and receives a twelfth in 100 minutes: 111 MB/s at 4 TB, and less than the ordinary floor up to 600 GB. |

Four servers on four overloaded cores, with 1,000 gets a second and one wiped server, one run each. An uncommitted patch set the floor of 4 TB.

| Floor | Copied | Sent by each of three peers, MiB/s | Read p99 meanwhile; calm, ms |
| --- | --- | --- | --- |
| 16 MiB/s | 1,992 MiB in 32 s, unfinished | 21 | 9.3; 9.0 |
| That of 4 TB | 1,841 MiB in 10 s | 61 | 15.8; 9.7 |

At 61 MiB/s, 12 peers copy 4 TB in 87 minutes, after the wait of 5. The price is the reads' latency on a machine without that much to spare. A server that stores much less than the lost one has too low a floor.

## Costs

- A diverted region's replica set is a new triple, like that of a substitute, so it adds to the [failures that lose data](copysets.md). The wiped server ends with fewer copies than its peers, and only moves give it more.
- A dead server's files have two copies for up to 5 minutes longer. A second failure ends the wait in 5 s.
- The balancer evens out counts only with fully replicated regions. It would otherwise give a wiped server regions whose files it merely is listed for.

A server with 764 MiB that was down for 75 s was fully replicated 0.4 s after its start. The cluster's 144 copies gained two in that time; their cause was not traced.
