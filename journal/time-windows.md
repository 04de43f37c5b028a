# Time windows, and the limits of a small machine

**Decision.** Size tiers apply within windows of 30 days, and a closed window is one file. The oldest expires unread. A purge rewrites one window after another, each at its own position. The scheduler plans the region that changed, and the log's cap, the slots and the descriptors follow the machine. All figures are from a busy machine.

## Problem

With size tiers alone, a region's oldest file spans years. Its first cell expires every day, so the [age rule](reclaiming-space.md) rewrote it every six days, until five years had passed. Whole regions were the unit of a purge, so they had to stay at 1 GiB, and years of readings made hundreds of thousands of them.

## Result

`TestCostOfAppendsDoesNotGrowWithTheStoredYears` ages regions of the main job under the real policy, with 12.5 bytes a row, 1% corrections and a log of 256 MiB. It models the files' contents, and stores no row. Each line is the last simulated year, at 3,333 and at 72,000 appends a second.

| Case | Writes per row | Mean files | Largest output, MB | Regions, thousands |
| --- | --- | --- | --- | --- |
| One window, TTL of five years (before) | 277; 212 | 8; 10 | 821; 425 | 8; 256 |
| Windows, first year | 6.2; 7.0 | 12; 13 | 13; 293 | 8; 8 |
| Seventh year | 6.4; 6.7 | 85; 85 | 13; 73 | 8; 32 |
| TTL of five years | 8.1; 8.6 | 66; 67 | 13; 73 | 8; 32 |
| With the main job's deletions, and a week | 303; 306 | 65; 66 | 13; 128 | 8; 32 |
| The same with a deadline of 90 days | 26; 27 | 66; 67 | 14; 128 | 8; 32 |

So windows alone remove the cost of expiry, and only the deadline lowers that of scattered deletions. Copying untouched blocks saves the CPU of a purge, but no byte of writing.

## Options

Only the chosen ones were built.

| Question | Option | Assessment |
| --- | --- | --- |
| A file's time | That of its flush | History that is loaded in an hour would be one window. |
| | Its newest cell, at most the time of its flush, and at least that of every older file (chosen) | Windows stay adjacent in age under any timestamps and clock steps. Late corrections join the newest window. |
| History in one file | Cut an ingestion by cell timestamps | Its rows arrive by meter, so seven years need 84 open files, with 4 MiB of buffers each. |
| | Cut the oldest file in two when expiry rewrites it anyway (chosen) | It also repairs a full compaction and a change of limits. A file of 60 windows is written 4 more times until it is gone. |
| Progress of a purge | A time in each file | It is wrong after a step of the clock. |
| | A mark in each file (chosen) | Splits, moves and failovers carry it along. |
| Dropping a tombstone | When no older file is marked | A restore or a merge of regions mixes the marks of two purges, and a mistake revives a value. |
| | When a read of the older files finds no cell that it hides (chosen) | One get per tombstone. The marks then only guide the order. |
| Dropping an expired file | By a time in its reference | A restore with a longer TTL keeps the reference, and would lose live cells. I wrote this first. |
| | By its newest timestamp and the current schema, and only the oldest file (chosen) | A table with a family that never expires reads its files once more. |
| Overwritten rows | Ignore them | A table that is rewritten monthly would keep 128 copies. |
| | Merge all windows once a sample says that a quarter of the bytes overwrite older ones (chosen) | Such a table behaves as before. |
| The trigger for the cost of reads | Merge all windows | By arithmetic, the main job's scans would do that every few weeks. |
| | Merge the newest window (chosen) | A scan across years keeps paying for its files. |

A purge skips a file that no deletion touches, after reading it. A longer deadline lowers the credit for age in proportion; otherwise a region of 500 MB would still be purged monthly.

## Reads

`BenchmarkReadAcrossWindows` reads the same 2.8 million cached rows from 7 and from 70 files, in µs, one run each:

| Read | 7 files, before | 70, before | 7, after | 70, after |
| --- | --- | --- | --- | --- |
| Get of a recent row | 2.0 | 3.4 | 2.4 | 3.2 |
| Get of any row | 3.2 | 4.8 | 3.3 | 5.0 |
| Newest reading | 3.3 | 4.4 | 4.3 | 4.1 |
| Last 200 readings | 44 | 211 | 15 | 50 |
| 20 old readings | 16 | 92 | 6.6 | 7.9 |

I had expected gets to suffer, but forward scans did. A file's summary of key suffixes gave no bound when all of them preceded the scan's start, so every older file was opened. It now gives the next prefix.

## Seven years on real servers

`bench` ingests a long history one window at a time, with every status row in each closed window. The cells are dated back from the start of the load, because the times in the keys would reach the future. One run of a sixteenth of `seven-years.json` had 383 million rows in 4 regions, on four servers of 256 MiB and six shared cores:

| Files per region | Bytes a row | Rows loaded a second | Peak resident | Wrong replies |
| --- | --- | --- | --- | --- |
| 88 | 1.27 | 2.6 million | 250 MiB | 0 |

The median get took 0.47 ms, but that of a status row 1.12 ms, and their p99 were 6 and 21 ms. Reads merged 9.2 sources on average, which fits a tenth of them merging all 88 files. So a row that is overwritten in every window seems to cost one lookup per window. That was not profiled.

## The scheduler

It planned every region at each tick, after each compaction and for each report, and sorted all of them after each flush. Now each kind of job has a priority queue, and an event plans its own region. Triggers that depend on time cause no event. Computing when each falls due would repeat every rule, so a twentieth of the regions is planned again at each tick, and such a trigger may be 10 s late.

`TestDueCompactionsOfManyUnchangedRegionsStart` with 2,000 regions and a TTL, three alternating runs:

| | Before | After |
| --- | --- | --- |
| CPU of an idle second, ms | 26; 22; 28 | 12; 10; 10 |
| CPU for each flush, ms | 11.6; 7.1; 7.7 | 1.1; 0.9; 0.9 |

Each tick still visits every region, for its TTL clock, its request ids and its memtable's size.

## The log's cap

Every region flushes once per cap, so a fixed 256 MiB made flushes grow with regions times writes. The cap may now reach 40% of the engine's memory, at which memtables reach their own share, or 2 GiB. With 1,333 regions, 13,300 writes a second and 3 GiB, a server flushes 5.2 times a second instead of 14 (one run). While full disks refuse writes the cap is 256 MiB again, which fits their reserves.

The price is the replay without standbys. Three such servers on two cores were killed together, one run each:

| Log of each server | Concurrent replays | Replay, s | Until all serve, s |
| --- | --- | --- | --- |
| 256 MiB | 32 | 5.9 | 15 |
| 480 MB | 32 | 12.6 | 40 |
| 480 MB | 512 | 19.4 | 23 |
| 590 MB, of small rows | 32 | not measured | 54 |

I had suspected that a log above the holders' cache of 256 MiB is read again for each group of 32 regions. But the replay grew about in proportion, and larger groups were slower. The rest of the start varied widely, and was not traced.

The cap first followed memory alone (106ed2c9). That would have made the main job's replay 3.5 times longer, to save 6 commits a second. So it rises above 256 MiB only by 1 MiB for each region.

## A separate journal

A disk id says whose acknowledgments a journal has. Kept in the data directory, it would describe the wrong journal after a start without the mount. So the identity file moves with the journal, and the data directory gets one of version 2, which refuses a start without the flag. The gain for the latency of writes was not measured, for lack of a second disk.
