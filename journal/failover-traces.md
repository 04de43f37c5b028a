# Tracing the failovers that missed their targets

**Decision.** Remove the waits that traces showed, and change no timeout. The traces came from a temporary build that logged the start and the end of about 15 functions in every process.

## A crash was 8 ms slower than in 0.3.0

I suspected the recovery, which had gained the seal's wait for a lease. Three alternating runs of `kobalt-tenth.json` on the idle 32-core machine refuted that. In ms after the supervisor noticed the death:

| | 0.3.0 | 1906717 |
| --- | --- | --- |
| The log is final | 6.4 to 8.7 | 8.0 to 10.2 |
| The routes are committed | 16.9 to 17.7 | 18.3 to 25.6 |
| The last region is open | 29 to 42 | 28 to 35 |
| Longest read | 28 to 42 | 43 to 61 |

In 0.3.0 the longest read ended with the last region; now it did not. A killed process took about 120 ms to exit, and the kernel closes its sockets only after it has freed its memory. To the sixth of the clients whose poll was on it, a crash is therefore silence. They waited 20 ms for a request, and 20 more for a probe of the same server. The poll now leaves the server of a stalled request after one more round trip (1f395eb).

On eight cores both versions took 62 to 90 ms for lack of CPU, which had hidden the difference.

## A rack with the coordinators' leader

The election took 350 to 540 ms in three traced faults, as Raft draws it. Three waits followed it:

| Wait | Cause | Change | By itself |
| --- | --- | --- | --- |
| Up to 50 ms | The new leader polled for its leadership. | The election wakes it. | Not measured |
| 27 to 40 ms after the final log | A grantor confirmed the expiry through a random coordinator, and hedged after 50 ms. | It reads its own member. The majority that committed the fence suffices. | Under 1 ms |
| 100 ms | Each server's commit of new spares timed out on a live coordinator during the election. It turned to the lost one, and doubled its hedge delay. | After a failed call, the coordinator that supplies the next catalog delta is preferred. | In simulated time, 22 of 24 runs took 150 ms after the election; now 200 of 200 take under 100. |

A recovery also planned twice, which dated from the lease wait of 0.9 s. That cost 1 ms, and up to 10 for each server of a rack, because plans are serial.

| Not built | Why |
| --- | --- |
| An election timeout of 200 or 250 ms | [Busy leaders of large clusters](thousand-servers.md) already lose elections at 300. |
| A follower that campaigns when servers are suspected and no fence follows | It would save about 250 ms, but is a second detector whose mistakes depose a working leader. |

## The rack's return

The slowest second is the first after the return. Profiles of six aged servers show 2.3 cores when calm and 7.7 in the first 4 s. No single step dominates: the returned servers open standbys and preload them, the returned coordinator receives the database, and repair and moves begin. The moves went on at the same rate for six more seconds, with a p99 of 3 to 6 ms, so pacing them would not help. On an eight-core machine the two bad seconds had 5 to 11% idle time. Over a third of the added CPU is the returned machines' own, which competes with requests only where all nodes share a machine. This was not fixed.

## Ten minutes without a majority

An earlier run had a write of 92 ms and a read of 161, and I had blamed the growing memtables. This one had six aged servers with 40 million rows, 15,800 operations a second and eight cores, and sampled the time that the host withheld. Nothing had been changed for it.

| Period | Longest get, ms | Longest append, ms |
| --- | --- | --- |
| The 40 s before the outage, 5 to 6% withheld | 20 | 29 |
| During it, while the host withheld 6 to 14% | 15 to 38 | 26 to 49.8 |
| Its last three minutes, with at most 2% withheld | 16 | 32 |
| The flushes afterwards | 22 | 49.9 |

The tails follow the host and not the length of the outage. The target of 50 ms is met without any slack. An earlier run of 260 s, with a quarter more writes, had a write of 91 ms and a read of 51 five seconds after the outage. The host withheld 0.4 cores in it, and the first scrub of the logs began at about that time; it was not traced further.

## Loss and jitter

Two hour-long runs on different machines had shown 24% more slow reads than with 0.3.0. A read depends on the network between nodes only if it waits for a lease, and the servers count those waits. Six servers ran in one network namespace. A TUN device dropped 1% of the nodes' packets, and delayed each by up to 20 ms.

| Run | Reads | Waits for a lease | Slow reads | Fences |
| --- | --- | --- | --- | --- |
| The host withheld 0.8 cores | 361,018 | 0 | 174 | 0 |
| A quiet host | 300,545 | 0 | 0 | 0 |

The silence timeouts were 112 to 156 ms. So the difference came from the machines, whose calm p99 was within 1.5 ms of the threshold. Release 0.3.0 could not be compared here: in three attempts its cluster did not start or load under this loss.

Twenty random stalls of 20 to 500 ms were repeated too, alternately on eight cores at 0.4 of `kobalt-tenth.json`. Of 1.23 million reads, 21,115 and 14,917 were slow, against 10,991 and 24,651 with 0.3.0. The ranges overlap, [as before](replica-leases.md#stalls).

## No 60 ms for a silent machine

The recovery alone takes 28 to 35 ms, so 60 would need a silence timeout of about 25: two lost heartbeats, or half of a stall that machines have shown. It stays at 50.

## Figures

On the idle 32-core machine. Loading costs most, so each run had several faults, 19 s or more apart, and a final scan of 1 in 100 meters. A later fault may hit a server whose log has just been flushed. No reply was wrong, no request failed, and no healthy server was fenced.

| Fault | Workload | Commit | Longest read; write of each fault, ms |
| --- | --- | --- | --- |
| A crash, 14 s runs, alternating with the next row | Young | 26ca1b8 | 29; 30, 27; 30, 34; 31 |
| The same | Young | 0.3.0 | 266; 315 while the host stalled, 40; 43, 40; 40 |
| A silent machine for 4 s | Aged | 26ca1b8 | 98; 101, 86; 87, 105; 106 |
| The same, after a warm-up of 35 s | Deep | 26ca1b8 | 74; 74, 81; 83, 81; 84 |
| A silent rack for 20 s | Racks | 1766d38 | 208; 207, 171; 171, 158; 167 |
| Two of three coordinators for 20 s | Racks | 1766d38 | 11; 14, 15; 21, 8; 17 |
| The leader's rack for 10 s, before the third change | Racks | 1766d38 | 532; 606, 456; 462, 682; 859 |
| The leader's rack for 5 s, after it | Racks | 26ca1b8 | 429; 766, 432; 439, 459; 468 |

The last two rows also differ in their elections, which Raft draws at random. The run at 1766d38 had single seconds with a read p99 of 15 to 22 ms: the first after each return from 20 s, and three others.

- **The writes of 766 and 859 ms were not traced.** A metastore write that went to the lost coordinator waits for its timeout of 400 or 800 ms, because writes are not hedged. That would explain them if the server needed a new log segment. In simulated time, 320 runs showed no such write.
- **The aged servers' silent machine took 84 to 92 ms before.** The ranges overlap, and the crash in the same run took 35 ms, so the rest is detection. The timeout adapts to a server's stalls, and was not recorded.
- **4,000 clients**, with 1.4 million rows and 33,000 operations a second from ten generators, made 5,361 catalog requests for a silent rack and 6,092 for one that was cut off. Their longest reads of 368 and 834 ms were not traced; the generators' lag p99 was 16 ms. With three generators it was 375 ms, reads took up to 1.6 s, and the counts were 8,135 and 9,388: a client that is late itself probably moves its poll more often.

## Seals are never forgotten

A server keeps the id of each log that it has sealed, in the lease agent and in the log store, until it restarts. That is under 80 bytes for each failover of a peer whose log it stores, or 40 MB after a year of one a minute. A holder can be paused for any time, so forgetting a seal needs a proof that its holder is refused anyway. Incarnations are not committed in the order of their ids, so no low-water mark gives one. A highest sealed incarnation for each server would, but an append does not name its server. A new safety rule on the write path is not worth those bytes.
