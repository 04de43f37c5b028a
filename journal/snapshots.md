# Snapshots are manifests without an owner, cut under a short hold of writes

**Decision.** A snapshot is one record and a copy of each region's manifest, a *part*, in the metastore. The leader cuts a table in three steps, and all owners hold writes between the second and the third. A drop takes a snapshot that expires. A restore gives the parts' file references to new regions, or ingests them into existing ones. Everything below but the figures was decided by reasoning; the rejected designs were not built.

## Problem

A dropped table's files were collected within 20 s. A backup was no point in time, and one meter could be recovered only by a full restore.

## Where a snapshot lives

| Option | Result |
| --- | --- |
| A hidden table whose regions have owners | Repair, removal and collection would need no change. But seven daily snapshots would multiply the catalog, and the regions of each failover, by eight. |
| Parts without an owner | Chosen. They cost the servers nothing on a failover. Collection and removal need one more index. Repair needs a server: the coordinators name a *custodian* among a part's live holders, which runs a second instance of the regions' repairer. The swap on the part's revision makes two repairers harmless, so there is no assignment to store. |

Collection lists the references at one revision. That is safe only if a file is referenced at *every* revision until its last use, so each transaction that copies references (manifest to part, part to new region, part to existing region) requires the revision of its source.

## The cut

| Option | Result |
| --- | --- |
| Flush each region independently | Not a cut. The mutant without the hold fails its test. |
| A timestamp | Correct only under a bound on clock error, which nothing else here assumes. |
| Pause, flush, resume | The pause would last as long as the slowest of 8,000 flushes. |
| Prepare, hold, then freeze and resume | Chosen. Whatever can wait for I/O precedes the hold, and the flushes follow it. Held writes use the queue of deferred writes, so no client backs off. |

An owner ends its hold after 75 ms by itself, and then refuses the third step, so a dead leader costs an attempt and never consistency. Each attempt rewrites the snapshot's record, and parts are stored on the condition of that revision. The price is that no snapshot completes while the leader's round trip to an owner exceeds 75 ms, except [a restore base](bug-H2588-alter-awaits-snapshot-of-distant-owner.md).

A dropped table refuses writes for good instead, since a write that is acknowledged after the cut would be missing after an undrop. For that, a server opens a region only with a catalog that is as new as the region's route.

## Restoring a range

It is an ingestion whose file holds a range tombstone and the request id, and whose manifest lists the part's files, clipped, above that file. Standbys therefore need no change. The id is derived from the admin request and the start key, and its stored result is the end key, as for a range delete. A retry on another leader follows the same chain of keys whatever was split or merged.

Files hold versions that their limits hide, so other limits in the target could bring those back. Such a restore is refused. A part that still has files under *earlier* limits is rewritten, because only the oldest files of a manifest can form such a group.

`--purge` of a name with both a table and dropped tables is refused without `--live` or `--dropped`. It first deleted the live table, which an operator who wanted to free space would not expect. The two meanings are separate requests, so no race turns one into the other.

## Figures

`BenchmarkSnapshot` has 12 servers, 8,000 regions with a few unflushed rows each, 8 writers and 8 readers. Three alternating runs on an idle machine with 32 AMD EPYC vCPUs:

| | Snapshot | Slowest write | Slowest read |
| --- | --- | --- | --- |
| 846571d | 3.8, 3.8, 4.2 s | 82, 76, 81 ms | 27, 30, 33 ms |
| c7169ca | 2.9, 2.9, 3.0 s | 23, 20, 23 ms | 8, 9, 7 ms |
| No snapshot, 3 s | | 5 to 11 ms | 2 to 3.5 ms |

The slow writes were spread over the flushes, and not at the hold. 52% of the servers' CPU time went to creating, renaming and syncing 24,000 files, in calls that also occupied their two processors. Each change, added to the previous ones, on a machine with a load average of 36 to 110:

| Change | Snapshot | Slowest write | CPU |
| --- | --- | --- | --- |
| None | 5.2, 8.5, 7.8 s | 94, 143, 122 ms | 49 to 57 s |
| One creation or rename at a time, and shared directory syncs | 7.2, 7.2, 5.4 s | 98, 106, 61 ms | 52 to 57 s |
| 16 instead of 4 parts per transaction, and 6 flushes at once | 7.3, 4.8, 4.3 s | 174, 106, 74 ms | 45 to 47 s |
| The same, alternating with the next | 6.2, 4.5, 6.3 s | 94, 84, 77 ms | 49 to 58 s |
| Eight processors during a cut | 3.8, 4.9, 5.9 s | 40, 42, 53 ms | 41 to 58 s |

By itself, the first change showed only in the first 400 ms, where the slowest write fell from 68–99 ms to 30–36 ms.

### Before those changes

Local figures on a shared, busy machine: 12 servers, 3 coordinators and the client on 12 cores and one disk; 8,000 regions with 800,000 small rows; every region has unflushed writes; 8 writers and 8 readers that pause for 1 ms. Without a snapshot, the slowest write in 3 s took 14 to 25 ms, and the slowest read 8 to 22 ms. Three snapshots each:

| Concurrent flushes per server | Snapshot | Slowest write | Slowest read |
| --- | --- | --- | --- |
| 32 | 5.1 to 5.9 s | 208 to 247 ms | 102 to 135 ms |
| 32, paced | 4.8 to 5.9 s | 189 to 398 ms | 97 to 197 ms |
| 8, paced | 7.7 to 8.1 s | 90 to 99 ms | 35 to 64 ms |
| 8, paced, on 10 cores | 10.3 to 11.0 s | 94 to 126 ms | 40 to 58 ms |

The last row missed the targets of 10 s and 100 ms. Each server has five times the regions of a production server. Pacing gains nothing on files this small; it stays for full memtables, which were not measured.

One run each: a restore to a new table took 2.2 s, of one region's range 52 ms, and of all 8,000 ranges 8.2 s (27.7 s with 4 instead of 16 parts per server at once). A drop took 5.1 s, an undrop 1.6 s, and the list of three snapshots 0.3 s. On 10 cores, and with the check that every file has a copy, the three restores took 3.2 s, 61 ms and 12.7 s. While 8,000 restored regions opened, the slowest write to the live table took 0.5 s.
