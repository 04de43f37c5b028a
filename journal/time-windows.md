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

The median get took 0.47 ms, but that of a status row 1.12 ms, and reads merged 9.2 sources on average. A flush combines a row with its older versions, so that a get stops there; an ingestion cannot, because writes during it become older files. So each get of a status row read all 88 files, which years of writes would not leave. The preload now also writes and flushes those rows: 1.16 sources a read, and a median of 0.32 ms against 0.41 for other gets. Rows that only imports overwrite keep that cost until the newest window is compacted. That run had 251 of 256 MiB resident, promoted a standby of 89 files in 10 ms, and had no wrong reply. Its p99 of 5.9 ms and longest read of 68 ms say little: the servers' threads waited for a core half of the time.

**The whole workload ran once,** at ab3b0656 on 32 Intel cores: 6.14 billion rows in 64 regions of 89 files, loaded in 389 s. No request failed, and no reply or row of the final scan of 1 in 100 meters was wrong.

| | Measured | Target |
| --- | --- | --- |
| Calm read p99, ms | 1.01 | 1.5 |
| Longest read; write at the crash, ms | 13; 14 | 60 |
| Peak resident, MiB | 994 | The budget of 1,024, and its margin |
| Stored bytes a row; sources a read | 1.27; 1.16 | |

It had 2,938 slow reads of a million, nearly all in the fifth and sixth second, on every server at once. Writes then took up to 148 ms and reads from disk 85, but the newest row, which is in memory, 3.4. No server flushed or collected. So the one disk probably stalled; builds ran on the machine at that time. That was not traced, and it makes the p99 of `audit_get` 12.7 ms.

The preload is bound by CPU, evenly spread: 460 ns a row in the server and 280 in the generator, on busy cores. Setting operations and deltas in place, and generating many rows at a time, took 36 million rows from 29 and 33 s of user time to 27 and 23 s. That is far from the several times that I had hoped for. Columnar blocks from the client would save most of the server's share, but move work to the importing process, which is the limit of a real import. They were not built.

**Imports are still not cut by window.** One pass needs a writer for each window, and halving rewrites seven years six times. A single file is faster to read than 88, expiry cuts it when that pays, and scattered deletions touch every window anyway.

The model above now measures what that costs, over the five years after an import of five, with a TTL of five. At 3,333 appends a second a row is written 8.0 times, import included, in 8,000 regions. At 72,000 it is written 12.03 times, and **there are 256,000 regions instead of 32,000**, because an imported file counts as one window and splits at 1 GiB. That is 11 trillion rows, ten times the largest target. Cutting each ingestion would not lower that count: a region's second gibibyte arrives after the first one's newest window, and so joins it. Files would also have to pass others that share no key with them. Importing a history in the order of time, a month or a year at once, gives it windows.

## A soak

`TestSoakThroughWindows` ran three real servers through 60 windows of 8 s, with a TTL of 64 s, 31 MiB of live values, 2% late corrections, status rows, and a check of every get and scan. No reply was wrong. These are the samples from the 16th window on:

| Deleted readings | Files of a region | Listed MiB | MiB on a disk | Get p99, ms |
| --- | --- | --- | --- | --- |
| 1% | 11 to 13 | 38 to 44 | 56 to 81 | 3.2 to 9.0; last 4.1 |
| 30%, with purges | 11 to 12 | 35 to 37 | 60 to 81 | 3.0 to 10.3; last 4.6 |

Nothing grew; the p99 was high while another load shared the cores. Both runs failed my first bound, twice the live bytes on a disk. It ignored that a replaced file stays for up to 15 s, which here is two windows. The bounds are now 1.6 times for listed files and three times for the disk.

Both were run again with those bounds, on three shared cores. With 1% deleted, 76 windows had 39 to 43 MiB listed and 47 to 69 on a disk; with 30%, 60 windows had 36 to 42 and 50 to 79. A bound of three times would hide a constant leak of 10 MiB or more, so the test now also requires each disk to come within 1 MiB of the listed files after the load. The second run had that check and passed it: the excess is files that wait for the collector.

## A TTL with `min_versions`

A version that only `min_versions` keeps expires when any newer file gets another, so such a table had one window, and was rewritten every six days. Now a compaction gives each row its versions from the older files, and marks its output as a deletion. The ordinary purge then rewrites only the windows that held those rows. A row above 4 KiB is not combined, and its file merges all windows as before. At first such a file counted as a deletion at each rewrite, so purges never ended; `TestSeriesMatchModel` found that, and now also looks for superseded versions on the disk.

## Snapshots of many files

A part of 88 files takes 8.8 kB in the metastore and 42 kB in a coordinator, so 8,000 regions take 71 and 333 MB. The bases of one change retention thus used up the room for every backup. Parts now share equal references, so a further snapshot takes 22 MB of memory, and only bytes limit them. That allows about 15 such snapshots, and as many bases. Storing manifests as files would remove that limit, but collection and repair need every reference in the coordinators, and a reference passes between a manifest and a part in one transaction; it was not built. Compressing the parts would only raise the limit.

With real etcd, four or six servers and four overloaded cores, I split regions of 88 small files, whose halves share them:

| Regions | Snapshot, s | Its restore, s | Backup, s | Its restore, s |
| --- | --- | --- | --- | --- |
| 1,000 | 5 | 2 | 11 | 15 |
| 3,000 | 23 | 11 | 29 | 38 |
| 8,000 | 55 to 86, six times | 45; 54 | 97 | Not reached |

Up to 3,000 regions, the restored tables had every row. **At 8,000, in both runs, the table that was restored from the snapshot did not open** within 40 and 69 s, and in the second, servers were fenced and a backup failed. Each server then had 2,700 to 4,000 regions and under one core, against the planned 133 and four; the causes follow.

At 8,000 the collection of files failed 107 times: a listing waits for a scan of the metastore, and had 5 s. Its timeout now doubles, and it no longer holds the coordinator's lock.

### Snapshots of the three targets

The regions and files are from the model above, with each target's appends and TTL. The bytes follow from the sizes above. A purge replaces every file, so snapshots on its two sides share none.

| Target | Regions; mean files | One snapshot, MB: stored; in memory | Snapshots that fit: at least; if they share all files |
| --- | --- | --- | --- |
| 139 days | 8,000; 13 | 10; 62 | 17; 68 |
| Seven years, written live | 8,000; 91 | 73; 345 | 3; 15 |
| The same, seven years after an import of seven | 16,000; 91 | 146; 690 | 2; 8 |
| National operator, with its first 139 days imported or not | 8,000; 19 | 15; 84 | 12; 65 |

Each also has room for its seven bases, though with only 5% to spare in the third line. So the limits stay: a terabyte of disk holds only two unshared copies of a server's seven years anyway.

The arithmetic found one fault. The limit on memory counted the bases, which nobody can drop. Across two purges, those of seven years take 1.2 GB, and every snapshot and backup would then have been refused. A snapshot is now refused for memory only if the others would exceed the limit without the bases too (`TestBasesLeaveRoomForThreeSnapshotsOfSevenYears`). Coordinators then hold up to 2.3 GB, or 3.8 in the third line. None of this was run.

The same model bounds what uncut imports cost the targets. Seven imported years take 16,000 regions instead of 8,000, and a row is written 9.2 times instead of 8.4. The national operator keeps 8,000 regions, and 7.3 writes.

### The causes at 8,000 regions

Profiles of that table, on four servers of 4 GiB and five shared cores, with compaction paused. Each figure is one run.

| Cause | Change | Effect |
| --- | --- | --- |
| A mirror compared each reference of a part with all others to the same file, 1,000 after the splits. That was 75% of each coordinator's CPU time, and the lag that failed the listings. | The pool is keyed by a digest. | A snapshot took over 150 s, then 16 s beside a recovery, and 5 s with the next rows. |
| Each reader had its own copy of a file's metadata: 722 MB of a heap of 1,790. The restore doubled the heap to the limit, and collections starved the servers until they were fenced. | Readers share it. | 42 MB, after the restore. The restore then took 23 s, but a server was still fenced, and a count failed. |
| A report passed four times over every file, and abandoned ones went on. After 8 s without one, the leader fences. | Sizes are cached by manifest, and a report ends with its timeout. | With the next row: a restore in 13.5 s, a count of every row in 3.4 s, a backup in 14 s, no fence and no failed listing. |
| One call started all new standbys of a successor, outlasted its timeout of 2 s, and was repeated beside itself. | At most 8,192 files a call, which ends with its timeout. | Not measured apart. |
| Inventories listed a shared file for each region, which also stretched the grace period of repair to five minutes. | Once. | Not measured apart. |
| `status` reused a count from one missed report for 105 s, and so showed 528 files with too few copies. | It counts again when that server reports. | Only a unit test. |

An open file still takes about 1.5 kB of heap, which the block cache now gives up. Each server had 3 GB resident for 4,000 regions and as many standbys. **Nothing refuses a region that does not fit**: a cold start of 16,000 such regions, after the failure above, gave one server so many that it was fenced. Discarding standbys would halve the need. It was not built, because each refused feed costs a flush every 5 s.

## Uploads

Three servers on four shared cores took 134,000 batched rows a second of eight decimal columns for 130 s, with 135 flushes and 16 compactions, at 11 µs of server CPU a row in all. No part dominates: the memtables of the owner and the standby take 16%, and flushes 6%. The machine's load was near 100, and batches waited up to 22 s; a first attempt ended because the generator fell behind. One server's share of `daily-upload.json`, 13,300 rows and 4,200 reads a second, took 0.56 cores, with an upload p99 of 63 ms.

On an idle machine of 32 AMD EPYC cores, at ab3b0656, each workload completed once, with no failed request and no wrong reply:

| | Rows a second on each server | Upload p50; p99, ms | Cores of all nodes | Peak resident, MiB |
| --- | --- | --- | --- | --- |
| `daily-upload.json` | 13,300 offered, beside 4,200 reads | 8.3; 18 | 2.6 | 892 |
| `upload-only.json`, for 45 s, a quarter of its aging, `--generators 6` | 133,000 | 13; 49 | 9.0 | 934 |

The first had a calm read p99 of 2.9 ms, and a longest read of 12 ms at its crash. The second cost 17 µs a row, wrote 370 MB a second to the one disk, and allocated 2.3 kB a row, a quarter of it for the standbys' feeds. No second's longest upload exceeded 112 ms.

**The first run of `upload-only.json` failed** within 25 s. `bench` had planned one generator for 596 requests a second, although they have 532,000 rows, and it fell behind. The plan now counts written rows, which gives the six that the second run was told to use.

## Sizing

The manual's plans use 11.6 stored and up to 0.14 resident bytes a row ([columnar blocks](columnar-blocks.md)), three copies, and the cores of the main job and of its tenfold. Seven years are 12 billion rows a server: 430 GB, and at most 1.7 GB of indexes in a budget of 8 GiB. Repair is the wait of 5 minutes and the measured 290 MB/s of [12 busy peers](repair-rate.md#two-hours).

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

**The suspicion was right after all.** A profile of such a start with 4,000 regions and logs of 185 MB had 7% in applying records. A third was the holders' reading and indexing of the same chunks, for each 32 regions again, and most of the rest one request for each region and chunk. Now, while 128 regions wait for a log, each segment is fetched once and divided among them. Three servers on two shared cores, alternating:

| | Until all regions are recovered, s | CPU of the three, s |
| --- | --- | --- |
| Before | 62; 46; 36 | 98; 77; 64 |
| After | 23; 25; 23; 21 | 38; 42; 40; 37 |

The records of the waiting regions can be as large as the failed server's memtables, and at first no account had them. The block cache now gives up their size, within half a second. The eight segments of 8 MiB that a replay fetches at once remain uncharged. The peak memory of such a takeover was not measured.

The cap is also at most 128 MiB a processor, so two cores keep 256 MiB. A larger log was not measured again.

## A separate journal

A disk id says whose acknowledgments a journal has. Kept in the data directory, it would describe the wrong journal after a start without the mount. So the identity file moves with the journal, and the data directory gets one of version 2, which refuses a start without the flag. The gain for the latency of writes was not measured, for lack of a second disk.

A full journal disk was invisible: status said healthy, and with all of them full, writes timed out without a cause. It now impairs its server by name, and a stalled log refuses writes with `ErrNoSpace`. Publishing it as a full disk would have moved that server's files away.
