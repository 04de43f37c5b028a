# Admission of replays

## The problem

A takeover without standbys took a server of 256 MiB to 671 MiB ([H2001](bug-H2001-replay-exceeds-memory.md)). [Reading a log once for all waiting regions](time-windows.md) had made the replay three times faster, and had left its memory without a bound. Reading it for each few regions again, as 0.5.0 did, is too slow.

## The design

A region waits twice, and holds no memtable while it waits.

1. **For its records** (`wal.ReplayGroups`). The regions whose manifests begin with the same log form a group, for which each segment is read once. The holder filters for the whole group. When the records of all groups exceed 20% of the engine, a group drops its last members, which join the next one. That begins when half of the buffer is free. A sole member that exceeds the buffer fetches the rest of its log as it replays.
2. **For its memtable** (`Engine.AdmitReplay`). Its size is known by now. It begins while memtables, running replays, and the larger of standbys and excess request ids have at most 60% of the engine.

No wait can be circular. Writes stop at 45%, and standbys give way to memtables, so flushes alone bring the sum below 60%. A flush needs none of this memory. A replay's own size is not part of its condition, so any region opens. Regions with an undecided tail cannot flush, and only a further replay replaces them, so they are not counted. While no flush can succeed, writes are refused too, and the limit is 120%: the memtables of three servers.

A promotion of a standby takes neither step, unless [it lags](bug-H2820-lagging-standbys-exceed-memory.md).

| Considered, not built | Why not |
| --- | --- |
| Pausing a replay between records | Paused replays hold memory that no flush frees, and their prefetched segments. |
| Applying each chunk to all regions at once, without a buffer | No region opens before the log ends. One that does not fit must be discarded with its files and ids. |
| Flushing during a replay | A region may be loaded before it is assigned, and must not commit then. It would only help a region larger than a lowered budget. |
| One pool of slots for all reads of logs | A log whose holders are silent would occupy it, and delay the readable ones. |

## What each step gained

Four servers of 256 MiB with 3,000 regions each share eight cores with the load, and one is killed at saturation. The limit is 320 MiB, and the peak before the crash was 211 to 219. The machine was busy.

| Step | Peak anonymous memory of each run, MiB |
| --- | --- |
| 0.6.0 | 671 |
| Groups and admission; the holders cache 12% of the engine instead of 50% | 319, 299, 304 |
| The cache gives up 5 KiB for each region and standby, and the buckets of ids | 331, 319 |
| The holders cache 6%, in chunks of an eighth of that | 305, 274 |
| A group's chunk is filtered in its pooled buffer, and not cached | 273, 294, 287 |

I expected the first step to suffice. But in one run its peak came from the final scan, which filled a cache that knew nothing of 60 MiB of overhead. The second step removed that peak and left the other, in the first second: chunks of 4 MiB, in pooled buffers of 8 MiB, on both sides of each read. I had also expected the holders' cache to let the successors share reads. At this size it mostly produced garbage.

## Sizes

Four servers, three coordinators and the load shared four cores, or eight in the last row. Batches of 100-byte values saturated them for 20 s. Then one server was killed, or all were killed and started. Each region at once got a write and a get; the time is that of the slowest. One run each, and every row was counted afterwards.

| Regions a server | Budget, MiB | Takeover: peak, MiB | Until all serve, s | Restart: peak, MiB | Until all serve, s |
| --- | --- | --- | --- | --- | --- |
| 130 | 256 | 215 | 0.04 | 213 | 3.4 |
| 1,000 | 256 | 254 | 7.6 | 212 | 5.1 |
| 8,000 | 256 | 267 | **43** | 230 | 20.9 |
| 8,000 | 512 | 470 | 28.2 | 450 | 14.2 |
| 130 | 1,024 | 778 | 0.3 | 784 | 4.0 |
| 1,000 | 1,024 | 781 | 0.2 | 781 | 3.8 |
| 8,000 | 1,024 | 874 | 8.1 | 811 | 18.1 |
| 130 | 8,192 | 1,031 | 0.02 | 1,027 | 6.5 |
| 1,000 | 8,192 | 1,135 | 0.1 | 1,139 | 7.0 |
| 8,000 | 8,192 | 1,817 | 0.8 | 1,732 | 12.5 |

- **8,000 regions at 256 MiB miss the 30 s in a takeover.** All regions were open after 4.9 s. The rest was the 32,000 probes waiting on servers with 10,700 regions each, whose overhead alone is about the engine's memory. [H2821](bug-H2821-takeover-of-many-regions-waits-for-flushes.md) has the cause and the fix.
- The three takeovers with 8,000 regions and up to 1,024 MiB were run twice. The first time they took 60, 22.4 and 9.3 s, with peaks of 280, 465 and 852 MiB, and the count was short by 4,679 to 11,173 rows. The probe skipped the regions that it had not begun within a second; with that corrected, no row was missing.
- At 8,192 MiB the load filled neither the memtables nor the cache, and every region had a standby. Full memtables at that size, a log of 2 GiB, a cold page cache and a real cgroup were not run.
- With 1,000 regions at 256 MiB, a restart with a change retention took 3.3 s and 206 MiB, and the crash of two of five servers 6.0 s and 219 MiB. Undecided tails and the limit of 120% have only unit tests.
- Under a continuing saturating load, at 3,000 regions and 256 MiB, the longest batch took 16 to 24 s, against 19 s in 0.6.0. The survivors' memtables are full, and their flushes are small.

## Takeovers with standbys

1,024 MiB and 3,000 single writes a second, on six cores; five runs of each, alternating. The figures are the longest call of each run, in ms.

| Regions a server | Gets, 0.6.0 | Gets, now | Writes, 0.6.0 | Writes, now |
| --- | --- | --- | --- | --- |
| 130 | 21, 16, 16, 13, 23 | 13, 17, 22, 7, 21 | 60, 23, 34, 53, 19 | 44, 42, 64, 81, 23 |
| 1,000 | 37, 42, 33, 33, 39 | 36, 44, 38, 41, 35 | 63, 45, 39, 53, 47 | 40, 47, 50, 47, 57 |

The differences are within the spread of the runs.
