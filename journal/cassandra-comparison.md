# A fair Cassandra to compare with

**Decision.** `peers/compare` runs `peers/faults.json` on Cassandra 5.0.9, HBase 2.6.4 and regiondb. Cassandra runs twice: with the settings that hide a fault best, and with those that took the least CPU.

**Result.** Cassandra wins both faults: its longest read is a third to a sixth of regiondb's. regiondb takes a quarter to a fifth of its CPU, and a quarter of its read p99. The target of at most half of Cassandra's slow reads with a silent machine is **missed**.

HBase is the wrong peer for a silent machine. It has one owner per region, as regiondb does, and a slower takeover. Cassandra has no takeover at all: a read asks another replica.

## The workload

- **A quarter of the usual load**, 8,250 operations a second. A prototype of this peer was saturated at 0.6 of it, on 17 cores, with 106,693 slow reads. A comparison there would measure overload.
- **The silent machine returns before the crash.** The HBase workload has the crash first, and never restores that server. With six nodes and one token each, four of the five choices of a second node share a range with the first, and that range would lose its quorum. So the workload also includes the return, which turned out to be Cassandra's worst moment.
- **A small table**: 3.1 million rows and 1.2 million aging writes. Three rounds of all systems then take 26 minutes. It favors the systems that replay a log: regiondb had 40 MiB a server, where `kobalt-aged.json` has 250 and takes 84 to 92 ms for a silent machine.

## Tuning

The prototype had found the durable commit log, the speculation at both levels, Shenandoah, and a timer slack of 500 µs. The slack alone took it from 14.4 to 9.2 cores, because idle workers poll in sleeps of microseconds.

The runs below had 1.2 million rows, and shared 32 cores with a load average of 60 to 75. Each is one run, so only the counts and the large ratios mean anything.

| Change | Effect | Kept |
| --- | --- | --- |
| Aging through CQL | 16,000 writes a second. Applying complete rows to the memtables gave 43,000 to 60,000. | The latter |
| G1 with a 10 ms goal, and half the threads | 10.2 cores against 10.5; get median 3.5 ms against 2.3 | No |
| No speculation in the driver, and the default `99p` in the table | A silent coordinator held reads for its whole pause, 6.4 s. With the parallel collector, 2 ms of slack and a 5 ms commit window: 7.0 cores. | For CPU |
| No uncommon traps or class unloading, together with the next row | Compilation in the measured window fell from 35 s to 9, and a node's `ICBufferFull` safepoints from 223 to 36. | Yes |
| The driver skips a coordinator for 250 ms after a speculative execution overtook it | gocql otherwise sends a sixth of the requests to a silent node, and each waits 4 ms. Not measured by itself. | Yes |
| A row cache of 1 GiB, on the idle machine | 7.43 cores against 6.39 and 6.79, and no lower latency | No |

The wrong guess was that a warm JVM stays warm. The first fault takes branches that the compiler has pruned, so every node recompiles its request path just when it is measured.

Wrapping gocql's host policy hides its unexported interface for schema refreshes, through which it gets its first replica map. The peer passes the keyspace itself; 60 reads of one key then reached exactly three nodes.

Not tried: ZGC, other heap sizes, other compaction strategies, lower speculation delays, `commitlog_sync: batch`, and jemalloc. Compaction has little to do on this table.

## Results

At c1de8f0, on an otherwise idle virtual machine with 32 AMD EPYC cores, in the order Cassandra, regiondb, HBase, three times. Each run has 375,000 reads in 60 s. No reply was wrong. No request failed on Cassandra or regiondb, and neither had a false failover. [HBase's runs](hbase-comparison.md#a-small-table-at-a-quarter-of-the-load) are in its entry.

| | Cassandra 1 | 2 | 3 | regiondb 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Silent: longest read in its first 5 s, ms | 11 | 13 | 14 | 71 | 82 | 67 |
| Longest write | 27 | 31 | 43 | 78 | 75 | 67 |
| Crash: longest read | 12 | 15 | 10 | 44 | 45 | 43 |
| Longest write | 26 | 25 | 24 | 45 | 42 | 45 |
| Longest read of the run | 24 | 56 | 14 | 71 | 82 | 67 |
| Slow reads: 15 s before the faults | 27 | 0 | 0 | 0 | 0 | 0 |
| 10 s of silence | 7 | 14 | 12 | 94 | 119 | 105 |
| 20 s after the return | 69 | 297 | 23 | 0 | 0 | 0 |
| **Sum of those** | **103** | **311** | **35** | **94** | **119** | **105** |
| 15 s after the crash | 14 | 17 | 2 | 21 | 29 | 32 |
| Read p99 of the run, ms | 4.19 | 4.19 | 4.03 | 0.79 | 0.77 | 0.83 |
| Read p99.9 | 7.81 | 9.41 | 6.75 | 2.46 | 2.35 | 2.85 |
| Before the faults: get p50 | 1.49 | 1.46 | 1.55 | 0.17 | 0.17 | 0.18 |
| Get p99 | 2.70 | 2.58 | 2.67 | 0.65 | 0.62 | 0.66 |
| Append p99 | 6.08 | 6.05 | 6.24 | 3.18 | 3.12 | 3.28 |
| Scan p50 | 33 | 27 | 30 | 1.9 | 1.9 | 1.9 |
| Server cores | 8.55 | 8.24 | 8.91 | 1.70 | 1.66 | 1.74 |
| Client cores of the run | 3.15 | 3.21 | 3.29 | 1.13 | 1.12 | 1.15 |
| Peak memory of a server, MiB | 5,350 | 5,338 | 5,352 | 509 | 527 | 526 |

A percentile before the faults is the median of the 15 seconds' percentiles. Cassandra's memory is mostly its pre-touched heap.

With the settings for CPU and no fault, Cassandra took 6.39 and 6.79 cores in two runs of 15 s, at a get p50 of 2.1 ms and a p99 of 4.7. The third run was the one with the row cache.

### The missed target

regiondb had 0.91, 0.38 and 3.0 times Cassandra's slow reads, where the target is 0.5. The ranges overlap, so neither is shown to have fewer. While the machine is silent, Cassandra has a seventh to a thirteenth of regiondb's; it loses that lead in the second after the return. The likely cause is that the node gets reads while it still works off its socket buffers.

regiondb's count follows from its design. The silent server owns a sixth of the reads, about one a millisecond, and each waits for the takeover. The detection alone takes 50 ms, which makes about 40 slow reads even with an instant takeover. Half of Cassandra's median is 51, and half of its best run 17. The count also grows with the load, whereas a speculative read costs the same at any load that Cassandra holds.

Cassandra pays for that with [its guarantees](../peers/cassandra/README.md#guarantees-that-differ): it acknowledges two synced copies, and a row is not linearizable. The checker accepts that, because it does not require reads to be monotonic while a write is in flight. Lightweight transactions would be linearizable, at the price of Paxos rounds; they were not measured.

## A round for release 0.6.0

One round of `peers/compare cassandra hbase regiondb` at 7058c6cb, on 21 Intel cores. Other tests used the machine's other cores. No reply was wrong.

| | regiondb | Cassandra | HBase |
| --- | --- | --- | --- |
| Slow reads of 375,000 | 52 | **3** | 137,981, and 1,610 requests failed |
| Silent machine: longest read; write, ms | 64; 58 | **8; 33** | 30,007; 22,782 |
| Crash: longest read; write, ms | 14; **16** | **9**; 23 | 11,672; 11,533 |
| Median and p99 before the faults, ms: gets | **0.10; 0.19** | 0.88; 1.61 | 0.56; 1.88 |
| Appends | **0.71; 2.9** | 2.4; 5.8 | 3.3; 6.9 |
| Scans | **1.9; 6.3** | 19; 79 | 15; 55 |
| Server cores before the faults; peak memory of a server, MiB | **1.4; 600** | 6.7; 5,323 | 4.8; 7,395 |

Without a fault regiondb is at least twice as fast as both, on under a third of the cores. **Cassandra still has fewer slow reads,** because it asks another replica. 50 of regiondb's 52 came from the silent machine, whose lease must expire first. The host withheld 2.3 cores during HBase's run, and under 0.3 during the others.
