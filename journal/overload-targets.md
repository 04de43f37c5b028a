# The targets for overload, hot spots and returning servers

**Result.** Release 0.6.0 serves under every overload that was tried, and is calm 2 s later. It misses 80% of goodput in the worse runs, the gets' p99 in a process that sends an excess of multi-gets, and the p99 beside an import or a repair.

Rows with a link were measured earlier, and not again.

| Case | Target | Result | |
| --- | --- | --- | --- |
| Scans and counts at five times the capacity | 80% | 99 and 84% in one local run; [88 to 98% and 74 to 95%](goodput.md#where-a-get-waits-beside-batches) earlier | Scans met; counts missed |
| Batches; aggregates; multi-gets | 80% | 97, 75 and 99%; 83, 83 and 77%; 62, 100 and 97% | **Missed** in one run of each |
| Native gets and puts | 80% | [148% and more](goodput.md#method) of a closed loop, which is below their capacity | Not shown |
| Through a gateway: gets; single-row writes | 80% | [50 to 93%; 61 to 78%](gateway-shedding.md#result) | **Missed** |
| Through a gateway: batches and scans | 80% | [96% and more](goodput.md#method), in single runs | Met |
| After the load | Calm in 2 s | No call was pending. The p99 was at most 42 ms in the last runs, and 85 to 339 in three earlier ones. | Met, but for those |
| Batches at 1.5 times the capacity | `overloaded`; get p99 under 50 ms | `overloaded`; 43, 39 and 30 ms | Met, if the callers have idle cores |
| A hot range in a cluster at 75% | 15 s | [6.6 to 8.5 s](balancer.md#results). A new run on four shared cores saturated no server. | Met |
| A row that saturates its server | Isolated in 15 s, and named | Isolated between 8 and 12 s, in one local run at 45,000 increments a second; the other rows' longest get took 61 ms. The naming was not checked again. | Met |
| A new table on 60 servers | 15 s | [12.0 to 12.1 s](balancer.md#results); up to 20 s on a saturated machine | Met |
| Servers are added | Each table is even | Four regions of each table on each server, in one local run. A restored table was not tried. | Met |
| A slow machine while a copy is missing | As without the missing copy | [It is evicted](slow-machines.md#eviction-during-a-repair); that run's figures were noise | Not shown |
| A crash with 8,000 regions a server; a cold start | 1 s; 10 s | [0.47 to 0.78 s, but up to 5.8 s beside busy loops](crash-herd.md#a-second-timeline); [5.0 to 7.0 s](crash-herd.md#many-tables-and-regions) | Met on idle cores |
| A crash, for clients of 1,000 tables | As with one | [87 against 94 ms](crash-herd.md#many-tables-and-regions) | Met |
| Repair of 4 TB | Two hours | [92 minutes](repair-rate.md#two-hours), derived from 61 MiB/s a peer | Met |
| Read p99 beside a billing scan | Twice the calm one | [1.2 to 1.5 ms against 0.8 to 1.0](sql-speed.md#beside-the-main-job) | Met |
| Beside a bulk import; a repair | The same | Up to 3.6; 1.9 ms in single seconds, against 0.5 to 0.9 | **Missed** |
| On 60 machines: a crash; a silent machine; a rack | The calm longest read plus 100; 200; 700 ms | [Stalls of 111 to 118; 114 to 173; 354 ms](where-the-time-goes.md#the-hard-cases), against 101 without a fault. In [the second run](where-the-time-goes.md#the-second-run): 144; 95 to 689; 808 and 2,604 ms, against 136 | Met in the first run; **missed** in the second, but for the crash |
| There, a return or a restart | Plus nothing | [Up to 3,640 ms](where-the-time-goes.md#the-hard-cases), beside evictions | **Missed** |
| There, a successor's regions | 1.5 times its share | [2.2 times](four-terabytes-on-sixty.md#what-it-showed), with six servers evicted | **Missed** |

## Where a get waits

Three servers had two cores each, and the callers ten, on a virtual machine with 32 AMD EPYC cores (`-overload-cores 2`, at fe91bbe3). Get p99 in milliseconds:

| Beside | From the process with the load | From another process | Cores that the callers used |
| --- | --- | --- | --- |
| Batches, 1.5 times the capacity | 43; 39; 30 | 36; 36; 34 | 2.3 to 2.8 |
| Multi-gets, five times | 3,341; 180; 155 | 15; 6.6; 6.2 | 6.2 to 7.2 |

Beside batches at five times, with all servers on one core, the same process had 56, 37 and 420. In the first run of the table the host withheld 1.4 cores on average. It is also the one with 62% of goodput for multi-gets.

- **Beside batches, the wait is the servers'.** The earlier 228 to 279 ms came from callers that shared two cores with the coordinators. No change of the code was aimed at it.
- **Beside multi-gets, it is the callers' collector.** Locally each collection took 90 to 370 ms, with 35 to 220 MB of the stacks of waiting calls. 43b9504d allocates a row's cells once, and 35898522 keeps routes off those stacks: a collection followed every 1.1 s instead of 0.6, and the p99 was 108 ms instead of 144, in single runs at a lower rate. The longest collections precede shedding, while calls wait for half of their timeout. Refusing earlier would fail bursts that succeed now.
- **With three servers of four processors on one core,** the other process waited 83 to 120 ms, and 23 to 35 with two processors each. That is the kernel's scheduler.

The goodput of aggregates was 56 and 63% while 1,000 gets and puts a second shared their core, and 77 to 83% with only the benchmark's 300 gets. Those gets are not in the capacity either. I did not find the cause of the earlier 53%; capacities on that machine vary by half between runs.

## A batch that waits for a silent server

It kept its turn at an overloaded server meanwhile. In simulated time, with a tenth of the batches also on a server that answered none in time, the other completed 251 batches in about 500 slots.

| Change | Completed |
| --- | --- |
| The turns end 0.5 s after the other window's last reply | 385, because each refusal began another 0.5 s |
| After its last success (35898522) | 510 |

A server that the client cannot reach at all did little harm before: 425.

## Reads beside an import or a repair

Four servers of four cores carried the main job's load on that machine, in three runs of de7332a0. A patch changed the [budget's](background-budget.md) threshold between imports of 4.4 million rows. Get p99 of single seconds, in milliseconds; the calm one was 0.5 to 0.9.

| The rate falls at | First second | Later seconds | The command, s |
| --- | --- | --- | --- |
| A tenth of the probes 2 ms late (kept) | 2.5 to 3.6 | 1.2 to 3.0 | 4.7 to 4.9 |
| A tenth 0.5 ms late | 2.4 to 2.9 | 1.1 to 1.6 | 5.4 to 5.9 |
| One probe 0.5 ms late | 2.4 to 2.9 | 1.1 to 1.4 | 5.9 to 6.1 |
| Always, down to the floor of 16 MiB/s | 1.5 to 2.7 | 1.1 to 1.5 | 6.0 to 6.1 |

The repair of 90 to 120 MB, with the crash and the return, had up to 1.9 ms with the first threshold, and up to 1.6 with the third.

**No threshold meets the target.** The controller accepts 2 ms for a tenth of its probes, which is above the target by design. But even the floor leaves about twice the calm p99, and the first second, which begins at 64 MiB/s, four times. The kept threshold always ran first, in fresh processes, so its worse seconds may be their growth. A lower one would also hold flushes and moves at the floor on any noisy machine. Nothing was changed. Next, trace one second at the floor, and one at the start.

## A saturated server that looked idle

[At four times the load](where-the-time-goes.md#more-load), one of 60 servers kept its regions while requests waited for 15 s. It served less than the mean, and its process had 36% of the machine, so it was neither hot nor busy. Only clients with 16 unanswered calls reported the wait in its sockets.

A server now reports that wait itself, from its event loop and its scheduler. One that queues at 1.2 times the mean utilization is saturated at any rate (fe91bbe3). The planner's simulation has that case, which fails without the rule. It has not run on real machines. With 3,000 local clients at the capacity for gets, the status said `overloaded` before the change too.
