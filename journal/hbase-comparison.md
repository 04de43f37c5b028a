# A fair HBase to compare with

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
Read p99 fell from 4,293 ms to under 5 ms after 20 s. The first warm-up is now 60 s.

Chosen: `FSHLog`, ZGC, two network threads, 12 read handlers, and 36 write handlers, because 12 left appends queued.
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

HBase had also taken 90 s of traffic at the kill, and regiondb 40 s. Not tried: G1 against ZGC on a warm JVM, separate handlers for scans in the final settings, and splitting the log directly into files.
