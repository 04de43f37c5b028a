# Four terabytes on sixty servers

**Result.** Sixty servers held all 40 billion rows, which stand for the brief's 4 TB but take only 309 GiB a copy, and the full load for 1,400 s, through eight faults and a restart of every node. No reply was wrong, and 2 of 476 million requests timed out. Reads were about as slow as echoes. **The latency targets are missed or not shown, and the rolling restart did not start by its documented procedure.** The hosts withheld 14% of the median machine's time and half of the worst ones', so the figures describe a cluster in which some machines are always failing.

## The question

One machine holds a tenth of the brief's servers and a hundredth of its rows, without network delay. So: **do 60 servers hold the brief's 40 billion rows and its full load from 4,000 TLS clients, and what do a crash, a silent machine, a power loss, a rack and a rolling restart cost there, above the calm longest read?** That needs the exact size.

A rehearsal on six servers, each with its full share of rows and load, comes first. It shows whether the data fits on their disks, how long the load and each restart take, and whether the report labels the right seconds.

## The rehearsal

One run of ab3b0656 on six servers and four generators with four cores each: 4 billion rows, 33,000 operations a second and 400 clients. The load took 964 s, and left 16.6 GB on each server, which is 8.3 bytes a row. No request failed, no reply was wrong, and the report labelled each fault's seconds and servers correctly. Calm reads had a p99 of 7.7 ms, and echoes 7.5.

| Fault | Longest read, ms | In its return, ms |
| --- | --- | --- |
| A crash | 81 | 186 |
| A machine cut off | 236 | 65 |
| A power loss | 143 | 34 |
| A rack of two servers and a coordinator cut off | 233 | 198, when the network healed; 57 later |

A second run, on a small table with 4,000 clients, restarted each node. That took 2 s for a coordinator and 15 s for a server, so the window for 60 servers must have over 900 s.

**One slow generator machine decides the longest read of a run.** So the report now has *stalls*: for each server and second, the median over the generators of their longest read on it. In that restart, the longest read took 363 ms, on one generator, and no server's stall exceeded 99.

**A server whose heap grows stalls.** The restarted server stalled all its reads four times in six seconds, for 104 to 181 ms, with no withheld time. On these machines the first touch of a huge page takes 5 to 9 ms, against 1.2 to 1.6 ms for as many small pages.

## A short run on 60 servers

At db6ba24d, 63 million rows were all on volumes that lose unsynced writes. One server lost its power, which stalled its reads for 198 ms, and a scan of all rows was right. But one of the 40 generators, whose host withheld 40 to 75% of its time, fell behind in the cold start and never caught up: its 281,408 requests of the 45 s timed out. The full run therefore had 54 generators. Selecting machines helped little, because those that lost time changed within minutes.

## The full run

One run of `kobalt-4tb.json` with `--echo-fraction 0.04`, at db6ba24d. The 60 servers, three coordinators and 54 generators had four cores and 16 GiB each, and a least round trip of 2 ms. Only the journals were on volumes that lose unsynced writes, because those hold 8 GiB.

| Measure | Result |
| --- | --- |
| Load | 40,002,000,000 rows in 1,518 s; each step waited for the slowest generator |
| One copy | 309 GiB, or 8.3 bytes a row |
| Time withheld from the median server; the worst | 14%; 48%. For generators, 14.5% and 54% |
| Calm median and p99, ms: reads; echoes | 6.0 and 216; 5.9 and 213 |
| Calm share over 10 ms: reads; echoes | 33.3%; 32.9% |
| **Slow reads above the echoes' share** | 1,378,694 of 340 million |
| The same in the first 60 s, with one crash: the main job | 9,360 of 15 million. That is within the echoes' sampling error; 4,686,135 were slow |
| Cores of all servers; peak memory of one | 40.3; 8,029 MiB of a budget of 8,032 |
| Final scan of 1 in 50 meters | 858 million rows, all right |
| Evictions of slow machines | 58, of which 35 ended in a fence |
| Fences of silent servers | 30, of which 24 were injected |

### Faults

The targets are the calm longest read plus 100 ms for a crash, 200 for a silent machine and 700 for a rack. In the first 30 s, which had no fault, the median second's longest read took 324 ms and the worst 4,784. The longest stall of any server was 109 ms in the median second, and 275 in the worst. So a longest read shows nothing here, and the last column compares stalls with those 275 ms.

| Second | Fault | Stall of its servers, ms | Longest get, ms | Longest stall in the return, ms | |
| --- | --- | --- | --- | --- | --- |
| 30 | Crash | 400 | 565 | 2,904 | Missed |
| 220 | Crash | 107 | 905 | 170 | Met |
| 78 | A machine cut off | 451 | 721 | 99 | Met |
| 260 | A machine paused | 2,011 | 2,408 | 239 | Missed |
| 118 | Power loss | 263 | 496 | 952 | Met; its return missed |
| 300 | Power loss | 1,369 | 1,917 | 779 | Missed |
| 160 | A rack cut off | 62 to 573; 1,071; 4,037 | 4,391 | 288 | Missed |
| 340 | A rack with a coordinator cut off | 263 to 863 | 2,073 | 379 | Met |

Three faults came 8 to 10 s after their scheduled times, by an error in the schedule. The report labels those wrongly, and took an eviction for the pause, so this table comes from its series of stalls and the coordinators' logs. The first rack's 4 s were [H1000](bug-H1000-recovery-reads-from-the-fenced-writer.md). At the pause and the second power loss, 39 regions each [had no standby](bug-H1005-regions-without-standbys.md), and took up to 1.2 s to open.

### What it showed

1. **A server that was only slow lost its copies.** One went from 16.6 GB to 5, under the full load. Its regions then came back only as fast as their files, which took minutes. The run copied 152 GiB in its last 1,000 s, half of the table, although no disk was lost.
2. **The balancer's moves of copies piled up,** with 19 at once on one owner, and their target ran out of memory for requests. An eviction waited behind them, and then fenced its server.
3. **`check-stop` never allowed the first server to stop.** It waited for regions to return to other servers, and some were always returning. After 200 s it was abandoned.
4. **A successor had up to 298 regions,** 2.2 times the mean, with up to six servers evicted at once.

The first three are fixed: [B1003](bug-B1003-slow-server-loses-its-copies.md); [B1001](bug-B1001-replica-moves-accumulate.md) and [B1002](bug-B1002-handover-waits-for-a-copy.md); and [H1004](bug-H1004-check-stop-waits-for-evictions.md). The fourth is not. [Two later runs](where-the-time-goes.md) had the fixes.

### The restart

Without `check-stop`, one server stopped every 12 s, and started at a823c3ca. In the 25 s after its stop, the median server's longest stall was 242 ms, and seven of 57 had over a second.

**The worst minute of the run was in that restart.** Two servers stopped and two were evicted within 13 s, while others had not got their regions back. Many regions had no standby, and went to two servers that had owned none. One of those had been declared healthy 6 s earlier, and was losing half of its time. Each region took it 1 to 3 s to open, reads waited for up to 30 s, and two timed out. `check-stop` would have refused those stops.
