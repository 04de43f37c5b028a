# An independent check of the promises

## Problem

`regiondb verify` and the simulation share their authors' idea of what can go wrong. This check was written independently of the code, by a model that had read only the requirements, the docs and the client's API. It read code only after the first finding. The last retry cases below came from that reading, and each was reproduced from outside before its fix.

The check is a separate Go module outside this repository. It uses the public client, Google's Bigtable client in emulator mode and the commands, against real processes on loopback.

## Method

Every call and reply is recorded. Most rows have one writer, which applies each mutation to a model written from [the data model](../docs/data-model.md), so a row's states form a sequence. A read must equal a state that is no older than the last one acknowledged or read before the call, and that was issued before the reply. That is linearizability, without a search. Half of the clients lose replies, and a fifth of the single writes have timeouts of 300 ms or less.

| Promise | Check |
| --- | --- |
| P1, P2, P5; versions, deletes, conditions, selections | Gets, multi-gets, scans and write results match the model. Rows are small, wide (1,500 qualifiers per family) or large (values to 700 KiB). |
| P3 | Order, range and limit, in both directions and through both APIs. An omitted row counts as a read of an absent row. |
| P4 | A client that never writes keeps reading from a cut-off owner. Regions accept writes within 30 s while a node is still faulted. |
| At most once; any error but "outcome unknown" means no effect | Five writers append unique tokens to shared rows. Ids are resent through other clients, and beyond their 75 s. |
| Range deletes | The reply is withheld, the deleted rows are rewritten, and the regions split, merge and move before the retry. |
| TTL | No cell expires early, and none returns. |
| Schema changes | Limits go up and down, and families and tables are dropped and created, under readers and writers. |
| Limits | Keys, qualifiers, values and operation counts at and past their limits; a 64 MiB row through faults, backup and restore. |
| Rights | Twelve operations over TLS after each change of a grant. |
| Backup | Backups taken during faults are restored into a second cluster, and compared with the model. |
| Procedures; command names and JSON | Each is run as documented. |

| Cluster | Faults |
| --- | --- |
| Five servers; three or five coordinators | Kill, pause, isolation, empty and old disks on both roles; corrupt files; two overlapping faults; all nodes killed |
| Three servers with TLS | Most of those, and emptying all three disks in turn as fast as `status` allows |
| Eight servers on four machine ids | One machine killed; two machines' disks emptied or rolled back at once |
| Procedures | Drain, rolling restart, removal of live and dead servers, coordinator replacement, a second process with a server's name, `accept-data-loss`, `--accept-risk` |

**It can fail.** Each run falsifies replies for 10 s and requires ten kinds of violation. A build without the lease check first went unnoticed, in a run with one short cut of a server. With cuts that outlast the failover, it fails at once.

## Findings

None was in the storage engine, the replay of logs or the leases. The three that lost data were all a request that outlived the table it addressed.

| Finding | Cause | Fix and test |
| --- | --- | --- |
| Acknowledged cells vanished from a new table. | A paused server forwarded an `Alter` that had completed elsewhere, and it lowered the TTL of the next table of that name. Creations, grants, settings and drains applied again too. | [A marker in the same transaction](admin-retries.md). `TestLateAttemptsChangeNothing` |
| "Drop if it exists, then create" lost the new table. | The first fix recorded changes but not refusals. | `TestRefusedRequestStaysRefused` |
| A put applied twice, and a range delete emptied a new table. | After a lost reply, the client retried by table name. | A write that may have applied stays with its table id. `TestRetryDoesNotReachRecreatedTable` |
| A client was refused just after its grant. | `Grant` returned before the other servers' catalogs had it; a revocation lagged likewise. | It waits for every server that may hold a lease. `TestGrantReturnsWhenNoServerCanIgnoreIt` |
| `node remove` did not end in 90 s, in two runs on a busy machine. | A log writer that suspected too many peers of lagging took back the leaving server first. This was inferred from the stored segments. | Suspicions older than 2 s go first. `TestServerBeingRemovedReplacesOnlyARecentSuspect`. The next 7 runs ended. |
| Cells were read up to 6.6 s after their expiry, in runs with outages of that length. | A closed region's clock stands still. | The docs now say so. |

The third fix has a cost. A client with a dropped table's route, whose connection breaks before the refusal arrives, now gets "outcome unknown" where a retry would have been safe. The check first counted that error as a violation. It now sends such a write again, and still requires exactly one effect; the rows of such a batch or range delete leave the check and are counted.

## Counts after the fixes

Two complete runs of under four minutes each, on a shared machine.

| | Seed 21 | Seed 22 |
| --- | --- | --- |
| Violations | 0 | 0 |
| Reads and writes | 187,983 | 264,606 |
| Rows compared with the model | 389,646 | 504,511 |
| Faults and procedures | 63 | 72 |
| Moves, splits, merges, flushes and compactions | 2,339 | 2,723 |
| Schema changes and drops | 397 | 481 |
| Definite failures, none with an effect | 4,384 | 5,052 |
| Unknown appends that applied once; never | 11,578; 3,752 | 13,982; 4,389 |
| Backups restored | 52 | 53 |
| Longest get or write | 8.0 s | 5.5 s |

## Not covered

Power loss, clock steps, full disks, partial partitions, peak load, the Bigtable API's writes other than appends, and its rights. An administrative request that a node holds for over an hour can still apply again.
