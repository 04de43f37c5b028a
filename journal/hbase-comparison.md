# A fair HBase to compare with

**Decision.** Both systems run `peers/hbase/aged.json` on one aged cluster each: a rate search, then a crash, then a silent machine. HBase gets `FSHLog`, G1, logs split directly into files and a 2 s session. [The aged runs](#aged-alike) are the figures of release 0.3.0 at the full load, and [the small table](#a-small-table-at-a-quarter-of-the-load) has the current ones; the sections before them lead there.

A comparison is worth only as much as the peer's tuning. This file records what was tried on HBase 2.6.4.
"Dedicated" is a 32-core AMD EPYC virtual machine that ran nothing else. "Shared" is 16 cores of a busy one, whose disk others used too.
Each figure is from one run unless it says otherwise. Every completed run had 0 wrong replies.

## The driver

The available release of gohbase dates from 2020. The driver instead speaks HBase's RPC protocol itself, in about 900 lines, so that retries, prefetch and scan limits can be set as in the Java client.
Administration goes through HBase's Java API.

Cross-check, shared, 3 servers, 5,000 uniform gets a second:

| Client | p50 | p99 | Server cores |
| --- | --- | --- | --- |
| Go driver | 0.89 ms | 3.15 ms | 4.06 |
| Java, afterwards on the same cluster | 0.88 ms | 2.39 ms | 2.86 |

The latencies agree. The cores are not comparable: the warm-up was 10 s, so the JIT compiler was still at work during the first measurement. The check has not been repeated at a high rate on a warm cluster.

## Syncs

`strace` on four DataNodes for about 8 s, at 20 writes a second: each of the four logs was synced 37 to 41 times on each of exactly three DataNodes, the block file and its checksum file alike. That is one sync per write per replica.

## Log, collector and queues

Dedicated, the traffic of `kobalt-tenth.json` (33,000 operations a second) on a tenth of its data, 20 s of warm-up, 8 s measured. The base is ZGC, an off-heap cache, 60 handlers on 6 queues and the default network threads.

| Change | Server cores | Get p50 | Read p99 | Append p50 |
| --- | --- | --- | --- | --- |
| `asyncfs` log (HBase's default) | | | timeouts; 353,000 failed | |
| `FSHLog`, one sync thread | 20.9 | 2,507 ms | 4,817 ms | 3,178 ms |
| the same with G1, 5 ms pause goal | 22.9 | 9.8 ms | 274 ms | 21 ms |
| the same with Shenandoah, scan queues at 0.4 | 23.8 | 38 ms | 594 ms | 53 ms |
| the same with an on-heap cache, two sync threads | 21.2 | 766 ms | 2,540 ms | 1,909 ms |
| the same with 24 handlers, one read and one write queue, two network threads | 12.6 | 0.64 ms | 133 ms; 3 to 4 ms in most sampled seconds | 94 ms |

`asyncfs` also failed on the shared machine at half the rate: it completed about 2,000 of 4,000 writes a second, where `FSHLog` completed all.
The likely cause is that it sends each sync request as its own packet, and a DataNode syncs packets in turn.

The wrong guess was that 20 s warms a JVM. A profile after 15 s showed the optimizing compiler at 30% of a RegionServer's CPU.
So the table mostly ranks how settings behave while cold, and does not settle the choice of collector or cache.
With six compiler threads and the full data, the optimizing compilers of all processes used 95 CPU seconds in the warm-up's seconds 8 to 28, 14 in the next 20 s, and 7 in the 20 s after that.
Read p99 fell from 4,293 ms to under 5 ms after 20 s. The first warm-up became 60 s.

Chosen then: `FSHLog`, ZGC, two network threads, 12 read handlers, and 36 write handlers, because 12 left appends queued.
Not tried: other block sizes, encodings and codecs, other memory sizes, and splitting logs directly into files.

## Recovery

With a 1 s first pause, lease recovery took 1,010 ms although the DataNodes had finished after about 200 ms, so the pause is 300 ms.
One thread reads each log of a dead server, so logs roll at 32 MiB instead of 128.
On the shared machine with 4 servers, a kill cost 8.8 s before these changes, when the server held `hbase:meta`, and 3.7 s after them at a lower rate; the runs do not isolate either change.
A pause of 8 s cost 17 s, and stopped all writes meanwhile, because the other servers' logs waited for the paused DataNode.

## Results

Dedicated, 8 GiB per server, one run each, regiondb at d4908e4 and in the midst of its own tuning.

| `kobalt-tenth.json` | HBase | regiondb |
| --- | --- | --- |
| Server cores at 33,000 operations a second | 13.98 | 4.77 |
| Calm get p50 | 0.62 ms | 0.36 ms |
| Read p99 in sampled seconds before the kill | 1.6 to 3.8 ms | 1.0 to 11.7 ms |
| Calm read p99 | 369 ms | 50 ms |
| Generator lag p99 | 71 ms | 49 ms |
| Calm append p50 | 5.7 ms | 2.7 ms |
| Reads, writes unavailable after the kill | 8,832 ms, 8,864 ms | 934 ms, 931 ms |
| Slow reads | 200,805 | 62,233 |

HBase's calm p99 holds the end of its recovery, which outlasts the 5 s that `calm` leaves out. regiondb's matches its generators' lag; the cause of that lag was not found in this run.
HBase's CPU was 80% RegionServers, 18% DataNodes and 2% the rest.

HBase's search, dedicated, 6 s a trial:

| Operations a second | Read p99 | Server cores |
| --- | --- | --- |
| 16,513 | 3.17 ms | 9.71 |
| 19,548 | 4.06 ms | 10.52 |
| 21,447 | 3.98 ms | 10.79 |
| 23,356 | 5.50 ms | 10.90 |
| 32,988 | 17.15 ms | 13.84 |

That gives 1,989 operations a second per core. The run above, on another cluster, held about 3 ms at 33,000 in most seconds before its kill, so HBase's limit varies between runs, and 2,359 per core is the more cautious figure.

`scan-only.json`, shared:

| | HBase | regiondb |
| --- | --- | --- |
| Rows per second of server CPU at 100 scans a second | 133,000 (3.79 cores) | 638,000 (0.79 cores) |
| The same at 400 scans a second, three runs | 153,000 to 189,000, saturated | 1,399,000 to 1,698,000 |
| Stored bytes per row | 51.8 | 54.8 to 55.3 |

At the lower rate, fixed costs are most of regiondb's CPU. The file has that rate because HBase holds it on 16 cores.

## Corrections

An independent evaluation found four claims overstated that 0.2.0 drew from [its three rounds](final-measurements.md#release-020).

| Claim | Error | What holds |
| --- | --- | --- |
| Half the disk | The peer's settings give HBase's largest encoding. | HBase's own file writer stores the same rows in 51.7 bytes with them, 33.3 with `FAST_DIFF`, and 23.5 with that and 64 KiB blocks. regiondb took 25.3. |
| Up to 23 times faster recovery | It paired a contended run of HBase with a quiet one of regiondb. | 16 times, in the round in which HBase's host was quiet. |
| 7 times the load per core | Each system ran at its own highest rate, where fixed costs weigh least. | About 3 times at equal load. |
| A calm p99 over 2,000 times lower | HBase's recovery outlasts the 5 s that `calm` leaves out. | 1.9 times before the kill, in the quiet round. |

HBase had also taken 90 s of traffic at the kill, and regiondb 40 s. Not tried until the next section: G1 against ZGC on a warm JVM, separate handlers for scans in the final settings, and splitting the log directly into files.

## Aged alike

### Making it fit

HBase syncs its log once per region of a batch, and an aging batch of 1,000 writes touches most of the 800 regions. So the aging syncs only the first write of each batch: 15 million writes took 56 to 66 s. With no sync at all, a log grew to 291 MB without rolling, because the size is checked after a sync. A cluster still needs three minutes before its first request, so `--search-duration` runs the search and the faults on the same one.

### The remaining tuning

Dedicated, one run each, at 9545072: 7 million rows after 700,000 aging writes per server, 40 s of warm-up, 5 s trials.

| | ZGC, direct split, 1 s session | G1 with a 20 ms goal, 2 s session | ZGC, separate scan queues |
| --- | --- | --- | --- |
| Seconds that the virtual CPUs waited for the host | 50 | 5 | 46 |
| Read p99 under 15 ms after | 25 s | 15 s | 25 s |
| Cores; read p99 at 33,000 operations a second | not recorded; about 9 ms | 12.3; 7.1 ms | 12.6; 17 ms |
| Highest rate within 5 ms; per core | about 30,000; not recorded | 30,180; 2,600 | 27,792; 2,479 |
| Crash: logs split; regions open; longest read, s | 4.3; 11.3; not recorded | 5.4; 11.9; 17.1 | |
| Silent: detected; regions open; longest read, s | 1; over 15; not recorded | 2; 18; 22.1 | |

The first run reached its time limit before it wrote a report, so its figures are from the progress lines and the Master's log. The ZGC runs had the busier host, so G1 is not shown to be better, only no worse. Scan queues gained nothing; `get_latest` is a scan too, and shares them.

The G1 run's servers had only 32 and 59 MiB of closed logs at the faults, so it is close to HBase's best case. Lease recovery took 0.3 s. Opening 133 regions took 6.5 s, and the clients needed another 4 to 5 s to find them, probably because 400 clients query `hbase:meta` region by region.
The 1 s session saves a second of 22. In that run nearly all writes stopped for 10 s, and the Master began the recovery only after 14 s, probably because its own log was on the silent DataNode. The session stays at 2 s, since a G1 pause could expire a shorter one.

### Results

Dedicated, at 1a88752, in the order HBase, regiondb, three times. 9.3 million rows were loaded, and the aging made them 23 million: 1.4 to 1.5 GB in HBase's files and 1.0 GB in regiondb's. No reply was wrong.

| | HBase 1 | HBase 2 | HBase 3 | regiondb 1 | regiondb 2 | regiondb 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Seconds that the virtual CPUs waited for the host | 104 | 109 | 14 | 9 | 17 | 9 |
| Cores at 33,000 operations a second | 12.28 | 16.29, for 27,637 | 12.61 | 4.36 | 4.57 | 3.74 |
| Read p99 there, ms | 71 | 13,697 | 12.7 | 0.86 | 0.94 | 0.76 |
| Highest rate within 5 ms | 16,552 | 15,198 | 21,339 | 187,047 | 186,991 | 203,294 |
| Its cores | 10.39 | 9.52 | 10.25 | 11.64 | 11.50 | 11.96 |
| Crash: unflushed log, MiB | 444 | 472 | 439 | 258 | 259 | 258 |
| Resident memory, MiB | 7,680 | 7,625 | 7,455 | 2,030 | 1,691 | 1,841 |
| Longest read; write, ms | timeout | timeout | 27,026; 27,117 | 46; 41 | 36; 36 | 39; 42 |
| Silent: unflushed log, MiB | 442 | 412 | 471 | 262 | 201 | 256 |
| Longest read; write, ms | timeout | timeout | timeout | 452; 460 | 460; 461 | 491; 494 |
| Slow reads of 1.5 million | 1,249,441 | 1,299,745 | 928,776 | 3,047 | 3,122 | 3,183 |
| Failed requests | 58,744 | 88,734 | 71,534 | 0 | 0 | 0 |

The timeout is 30 s. What limits these figures:

- HBase's log was meant to have regiondb's cap of 256 MiB. Its cap is a count of files, and files overshoot at the aging's rate, which the rehearsal with a short log did not reveal. The published lower ratios therefore use the tuning run: 17.1 s against 46 ms is 370, and 22.1 s against 491 ms is 45.
- In HBase's first two runs the crash was not over when the second server fell silent. Only the third separates the faults. The silent server is one of five in both systems.
- Those two runs also had a busier host, and in the second HBase had not caught up after 45 s of warm-up. Their 10.1 and 10.2 times the load per core do not count as meeting the target. The quiet round gives 8.2, and the tuning run's 2,600 per core gives 6.2 to 6.5.
- regiondb's generators were the limit from 187,000 operations a second on. The defaults are 16 single-threaded generators for regiondb, with a send lag p99 of 0.3 to 0.4 ms, and 8 multi-threaded ones for HBase.
- A fifth of HBase's CPU would be 2.5 cores. regiondb's third run used 3.74, 5.48 and 8.96 cores at one, two and four times the load: 2.0 cores plus 53 µs an operation. The part that does not grow with the load is what misses the target.

Not tried: replicas of `hbase:meta` or of the table's regions, a lower cap on the log, other block sizes and encodings, and data larger than the cache.

## A small table at a quarter of the load

These are HBase's runs of [the comparison with Cassandra](cassandra-comparison.md#results), which has the conditions and regiondb's figures. The settings are unchanged, with 35 s of warm-up and four generators. No reply was wrong.

| | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Cores that the host withheld | 14.48 | 0.03 | 0.13 |
| Silent, with 69 MiB of log: longest read; write, s | timeout | 24.0; 20.4 | 20.8; 16.1 |
| Crash, with 96 to 101 MiB: longest read; write, s | 23.2; 26.1 | 9.8; 9.8 | 5.3; 5.3 |
| Slow reads before the silence; until the crash; after it | 9,434; 149,583; 84,464 | 80; 65,363; 30,926 | 142; 58,898; 16,181 |
| Failed requests | 12,029 | 1 | 0 |
| Before the faults: get p50; p99, ms | 3.1; 15.9 | 0.69; 1.66 | 0.74; 1.84 |
| Append p99; scan p50, ms | 47.9; 32.5 | 8.8; 11.8 | 9.2; 13.2 |
| Server cores | 6.24 | 5.26 | 5.61 |

The first run lost almost half of the machine to its host, so the manual leaves it out. With 40 regions a server in place of 133, and a short log, the crash costs 5 to 10 s instead of 17 to 27. The silent machine costs as much as before, so its time is probably not spent on the log or on opening regions. The ratio of CPU is 3.2, as it was at the full load. The highest rate was not searched again.

## Migration

`CopyTable` and `VerifyReplication` accept a second configuration under a prefix, so both reach the gateway through Google's adapter unchanged. Adapter 2.15.6 lacks the constructor that HBase 2.6 looks for, hence `AdapterConnection`. Only the catch-up needed a program. These were rejected from their documentation and source, without a run:

| Option | Why not |
| --- | --- |
| `CopyTable --starttime` | It selects by cell timestamp, so it misses late writes with old timestamps, and deletes. |
| `WALPlayer` | HBase logs the deletion of a row as that of each family up to a timestamp, which the adapter refuses. |
| Google's replication endpoint | It skips some of those deletes, and needs a restart of every RegionServer. Its jar was not available for a test. |
| `HashTable` and `SyncTable` | Each pass reads both tables in full, which would be the downtime. |

`CatchUp` takes only row keys from the logs and copies those rows again, so it need not translate any kind of delete.
