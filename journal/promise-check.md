# An independent check of the promises

**Result.** Each release is checked from outside, by a separate recorder or by new checks in `verify`. [The latest check](#the-last-check-of-061), of 070ab62f, found no lost write and no wrong read, and one wrong refusal, which is open. [An earlier one](#the-check-of-060-under-overload) found two wrong answers after a schema change, which are fixed.

The recorders were not kept. The first one's scenarios for schema changes, TTL, rights, backups and procedures are now [tests in this repository](fault-catalogue.md#the-tests-of-each-promise), and its late requests and batches that repeat a row are part of [the shared load](fault-catalogue.md).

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

The third fix has a cost. A client with a dropped table's route, whose connection breaks before the refusal arrives, now gets "outcome unknown" where a retry would have been safe. The check first counted that error as a violation, and then sent such a write again; see the review below.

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

## The repetition on the final code

A second model, which had written neither the code nor the check, reviewed and extended it.

**The exception for dropped tables was too wide.** For single writes it was as strict as the docs. But it excused the error from any call, any number of times, and the rows of a batch or range delete left the check for the rest of the run. It now excuses one error per client and drop. A single write with the full timeout must have had no effect, and batches and range deletes are sent again and stay in the check. No run below reached this case, so the new code is unexercised.

| Added | Check |
| --- | --- |
| `MutateRow`, `MutateRows`, `CheckAndMutateRow`, `DropRowRange` and every delete | Three writers with the model, through Google's Go client with its write retries off, under all faults. A server's `Unavailable` must have no effect. After an unknown outcome a row gets no further write, and may change only once. |
| Idempotency tokens | Half of the `MutateRow` and `MutateRows` calls have one, and are resent through any server, also after a success. |
| Bigtable rights over TLS | Fifteen calls after each change of a grant. |
| Backups | A failed backup is a violation, unless it began while every server was down. |

The one failed backup of seed 21 recurred with that seed. It began after all five servers were killed, and a new client gives up when no seed accepts a connection, as documented.

| Finding | Cause | Fix and test |
| --- | --- | --- |
| Seed 33: three servers with about 2 GB each lost their leases again and again, for minutes and without a fault. A range delete timed out. | Both halves of a split keep all request ids, and a compaction concatenated its inputs' ids. Each split, merge and compaction doubled them, which compression hid on disk. A profile of the stuck cluster showed a compaction decoding them. | A compaction drops duplicates. `TestSplitsAndMergesDoNotMultiplyRequestIDs` had 51,200 entries for 200 ids after eight rounds. Comparing file sizes would hardly have shown it: 2,002 and 2,007 bytes. |
| Seed 31: a write got `ErrTableNotFound`, with "outcome unknown", for a table that existed throughout the call. | It had used a route of the dropped table of that name. | The error now matches only `ErrOutcomeUnknown`. `TestRetryDoesNotReachRecreatedTable` |

Two more failures were in the check, and their corrections change no assertion. In seed 32 it asked for the status through addresses that it had itself changed. In seed 44 it restarted a killed server that then found its port in use, probably because the last thread was still closing sockets; it now waits for the exit.

| On commit `ef94863` | Seed 43 | Seed 44 |
| --- | --- | --- |
| Wrong answers and lost writes | 0 | 0 |
| Scenarios passed | 7 of 7 | 6 of 7; the seventh after that correction |
| Reads and writes | 380,453 | 386,172 |
| Rows compared with the model, absent ones included | 962,426 | 929,435 |
| Faults and procedures | 75 | 71 |
| Moves, splits, merges, flushes and compactions | 3,638 | 3,464 |
| Acknowledged `MutateRow`; `MutateRows` | 15,588; 7,095 | 14,337; 6,582 |
| Acknowledged `CheckAndMutateRow`; `DropRowRange` | 8,778; 516 | 7,918; 489 |
| Resent tokens | 5,370 | 4,838 |
| Bigtable row writes with an unknown outcome; definite failures | 870; 14 | 894; 15 |
| Bigtable calls rightly allowed; rightly denied; ended by a fault or timeout | 1,112; 1,493; 13 | 930; 1,202; 24 |
| Backups restored; begun with all servers down | 60; 0 | 64; 1 |
| Longest native get or write | 7.4 s | 8.9 s |

The scenario that failed in seed 33 passes on that commit. Seeds 41 and 42 passed just before the last fix, so a pass alone says little about that bug; its test does.

## Not covered

Power loss, clock steps, full disks, partial partitions, peak load, and Bigtable's schema changes under faults. An administrative request that a node holds for over an hour can still apply again.

## The release check

A third model repeated the check for v0.2.0. It read the changes since 22a2969 for counter-examples, and added these checks. All but the last three run under every fault above.

| Promise | Check | Change to a scratch copy that it caught |
| --- | --- | --- |
| The mutations of one row in a batch apply in order, at most once | Up to 1,500 entries on up to six rows, through both APIs, with invalid entries, short timeouts, lost replies, and requests that arrive up to 3 s after their connection failed. Each adds a version with a unique token. | The server ignores the predecessor. A skipped entry always gets a new id. |
| A range delete is atomic in a region that exists throughout, and applies once | Ranges of up to 100 regions, from clients with stale routes. Observers rewrite each part as it vanishes. | Boundaries are not confirmed. Each attempt has a new id. |
| Files of version 2, copied runs, multi-gets | 42,000 rows with equal, mixed, empty and wide values; 500,000 on servers with 128 MiB, where the cache is full and writes are refused. | The mask ignores some elements. A block's buffer is reused early. A multi-get omits outcomes. |
| Every reply is flushed | Bursts of up to 1,000 calls on idle connections, and readers that stall for up to 1 s. | No flush after a turn. |
| The upgrade in the changelog | 22a2969 runs the load with faults, and is stopped or killed. Table digests must match after the start and after a compaction, and the load goes on. | None was tried. |
| Overload costs no answer and no lease | `workloads/overload.json` beside the load, with six servers on four or two cores. | It failed unchanged; see below. |

### Findings

None was a wrong answer, or the loss of a write within [the assumptions](../docs/guarantees.md#assumptions).

| Finding | Cause | Fix and test |
| --- | --- | --- |
| A batch under memory pressure timed out, although every round progressed. 8,000 puts of 4 KiB took 9 to 10 s of simulated time at 22a2969, and now failed. | Only a round without a refusal ended the stall, so the backoff grew to 2 s. | The stall is that of the first unfinished entry: 0.3 s. `TestRefusalsDoNotTimeOutBatchThatProgresses` |
| After the default timeout, a batch's unsent writes were sent and could overtake those of unknown outcome. | They got a new timeout. | The same change. `TestDefaultTimeoutEndsUnsentWritesOfBatch` |
| A multi-get of 40 uncached rows of 4 MiB allocated 7.5 GB, against 0.5 before. | It read 32 rows at once, and discarded those beyond the reply's limit. | Wide rows are read in turn: 0.6 GB. `TestMultiGetReadsEachWideRowOnce` |
| Overload on two contended cores fenced silent servers in three runs of four. | After a lapse each request became a goroutine, with up to 5,000 runnable. The grant waited behind them, and no heartbeat was sent until it was read. | At most 256 requests wait, and every third heartbeat is sent regardless. `TestLapsedLeaseHoldsFewRequests`, `TestLesseeThatReadsNoReplyIsSuspectedOnlyAfterItReconnects` |
| Seed 201: after the loss of three disks and `accept-data-loss`, 30 regions waited for ever. | A final log dropped its lost records up to 15 s later, and the servers' restart ended the acceptance first. Files had the same race. | The command applies the loss before it returns. `TestAcceptedLossOfFinalLogSurvivesRestartOfItsServers`, `TestAcceptedLossOfFilesSurvivesRestartOfTheirServers` |
| Seed 207: in the same scenario, 17 regions never opened. | Replay refused a gap inside one log, even after its loss was accepted. | It accepts the gap if the log's segments have one. `TestOpenSkipsMissingRecordsOnlyAfterAcceptedLoss`, `TestHasLostRecordsFindsDroppedSegment` |

The first three came from reading. The two parts of the fourth fix were measured only together.

### Not fixed

- Overload can still fence a server. After the fix, one of two runs on two contended cores had a fence, for a log record that was unacknowledged for 5 s. With busy loops that left each server 0.12 cores, one pair of runs had 11 fences before and 2 after. The one run on four cores had none, before the fix.
- Simulation seed 820958 fails on 8d7872c. With one live machine, recovery made a log tail final with one copy, and that disk was then rolled back, so two regions waited. The guarantees state this case.
- `accept-data-loss` waits at most 5 s for the removal of lost files. If that is blocked and the server starts first, the command must be repeated.
- A batch's mutation with an unknown outcome can apply after later ones of its row, if its retry was refused as invalid and a delayed attempt is then valid. This was found by reading, and the docs now say so.

### Counts

The last fix changes only a replay that meets a gap, so the complete runs were repeated only in part. The machine was shared, with load averages of 80 or more on 32 cores.

| | 8d7872c | 6abeb78, the final code |
| --- | --- | --- |
| This check, 11 scenarios a seed | Seeds 205 to 208: 43 of 44 passed; the other is the last finding | Seeds 213 and 214: 22 of 22 passed. The overrides alone passed with seeds 201, 207 and 209 to 212, none of which dropped log records. |
| `regiondb verify`, 60 s, every fourth seed through the Bigtable API | Seeds 82001 to 82024: 672,808 operations, 0 violations, longest wait 7.0 s | Seeds 83001 to 83024: 465,408 operations, 0 violations, longest wait 14.6 s |
| Simulation | Seeds 820001 to 822400: one failed, see above | Seeds 830001 to 832000: all passed |

| Seeds 205 to 208 | |
| --- | --- |
| Wrong answers and lost writes | 0 |
| Rows compared with a model | 40 million |
| Faults and procedures; region actions | 316; 33,911 |
| Entries of batches that repeat a row: acknowledged, failed, unknown | 5,785,719; 469,317; 938,798 |
| Late requests; refused writes; deletes of many regions | 1,494; 34,238; 1,746 |
| Multi-gets of the large table; pipelined calls | 31,900; 3,723,718 |
| Backups restored; table digests after an upgrade | 246; 100 |
| Longest get; write; batch that repeats a row | 11.8 s; 12.7 s; 27.9 s |

Seeds 7301 and 7302 then passed on the final code too, with the nine default scenarios each.

Earlier commits passed the complete check with seeds 106, 107 and 202 to 204, `verify` with 12 seeds, and 1,500 simulation seeds. Three scenarios passed with the race detector in the nodes. Backups of each release were restored by the other once.

This check still covers no power loss, clock step, full disk or partial partition; `verify` and the simulation do. Nothing here combined overload with faults, used separate machines, or ran Google's Python or Java client. Overload was not repeated after 259c224.

## The check after 0.2.0

A fourth model, which had written none of the code, wrote a new recorder of about 470 lines with [the same method](#method). It checked cluster time, the gateway, ingestion, standbys, the supervisor, short leases, the asynchronous journal, the new scan merge, snapshots and aggregates.

The load has two tables with a TTL of 30 days, one of them `MILLIS`. Client timestamps are 20 minutes from expiry, so a clock that jumps shows as loss. Half of the row writes use Google's Go client with its default retries, through the gateway. Three writers have clocks that are wrong by up to 25 years. A row with an unknown outcome gets no further write.

| Promise | Check |
| --- | --- |
| P1, P2, P5 and the data model | Every read and result matches the model: versions, all deletes, conditions, increments and appends. In some runs values reach 400 KB, and rows thousands of columns. |
| P3; selections; multi-scans and aggregates | Order, range and limit, in both directions, with seven selections. An omitted row counts as read. |
| P4 | Readers with their own route caches run while owners are cut off or paused. The longest write is recorded. |
| At most once; a definite error has no effect | Shared counters give unique values in real-time order. Failed writes are left out of the model. |
| A batch's entries of one row apply in order | Batches repeat rows, through both APIs. |
| Ingestion, range deletes and range restores are one write per row | They take part in each row's sequence. |
| A snapshot is one instant; undrop keeps every write | No included write began after an excluded one was acknowledged. A restored table is dropped under increments, undropped and compared. |
| No single clock matters; `MILLIS` has whole milliseconds | Every timestamp is checked. One column mixes client and server timestamps. |

On one machine, the faults were kills of one to three servers, of the leader and of all nodes; kills during a drain or clean stop; pauses, throttling and isolation; empty and old server disks; and clock steps. Some runs paused compaction and flushed continuously. On nine virtual machines, they were power losses of one node, all servers and all nodes, partial and one-way partitions, a slow disk, and stepped system clocks.

**It can fail.** A build without the read's lease and ownership check gave 18 violations in 90 s. Each run also adds about 190 lost writes to its record, and detected all.

| | Earlier commits | `de16bc7` and `d2a3f09`, whose nodes have the same code | Nine machines: `1794192`; `de16bc7` |
| --- | --- | --- | --- |
| Runs of 75 to 300 s | 23 | 10 | 1; 1 |
| Violations | 0 | 0 | 0; 0 |
| Acknowledged row writes | 9,650,938 | 4,015,041 | 407,514; 360,748 |
| Rows compared with the model | 66 million | 31 million | 3.0; 3.4 million |
| Faults; clock steps | 708; 403 | 277; 145 | 14 power losses and 4 steps in all |
| Snapshots restored, dropped and undropped | 215 | 198 | 0; 17 |
| Longest write, on a shared machine in the first two columns | 6.9 s | 7.2 s | 4.8; 4.1 s |

One further run on the nine machines failed, by design of the data model. It removed the gap of 150 ms that the other two kept between server and client timestamps in one column. Server timestamps were about 50 ms ahead of the client's clock, and hid its later writes. Likewise, in a `MICROS` table an increment hid a following `Set(bigtable.Now())` 26 times in 1,000, because that client rounds down to milliseconds. The README now states this beside the promises.

### Findings

These came from repeating the known faults of 0.2.0 by commands and small programs, with other sizes and shapes.

| Finding | Cause | Fix and test |
| --- | --- | --- |
| A 0.2.0 client that raised `max_versions` expired the cells that `min_versions` kept. | It sends the family without that field. | An alteration keeps the field unless the client knows it. `TestClientThatPredatesMinVersionsDoesNotResetThem` |
| `table alter --ttl 18m` needed no confirmation on a table that was just loaded. | No cell was that old yet. | The search looks three hours ahead. `checkDestructiveCommands` |
| Eight reads of a row with 1.5 million columns took a gateway with 512 MiB to 2,337 MiB. | It reserved memory after decoding. | It reserves first, and refuses a row that cannot fit. Sixteen reads of a million columns peak at 539 MiB. `TestCellsOfWideRowAreReservedBeforeDecoding` |
| An interrupted bulk import had committed 5,000 rows and recorded 993. Resuming would undo their deletion. | Cancellation abandoned the commits in flight. | [It waits for them](parallel-import.md#splits-and-resuming). `TestInterruptedBulkImportResumes` |
| Events in `status` were dated two days ahead. | They used the leader's wall clock. | They use cluster time. `server/clock_test.go` |

A cluster of 0.2.0 was killed with unflushed writes, range deletes, a split, a merge and a dropped family. Its export of 113,178 rows was identical after the upgrade, after a second crash and after a compaction. The 0.2.0 commands worked against the new nodes, and each release restored a backup of 0.2.0.

With compaction paused, a region reached 531 files in an early run, and 3,223 to 8,421 in four later runs that also restored ranges from recent snapshots. The answers were right. Each restore listed every file of its snapshot, so ten restores made 3,070 files in `TestRepeatedRestoresDoNotMultiplyFiles`. A restore that would leave over 64 files now merges those of the snapshot into one.

### The reductions in the checker of `verify`

None can hide a violation. This was decided by reading.

- Commits `4ae0021`, `81b19d1` and `0fe995e` shorten an unknown write's interval, fix it as never applied, or refuse an order. Every order that remains is valid for the full history, so an error in them can only be a false alarm.
- Commit `b6ddb82` drops a read whose interval contains that of a kept read with an equal result. Any valid order can take the dropped read directly after the kept one.

### Not covered

Peak load; TLS under faults; a crash of the gateway; lost coordinator disks; full disks; slow DNS, container limits, suspension and a failed sync; regions that 0.2.0 left with a future clock or request id. Three attempts to leave a log tail with one copy produced none that a read could see. The simulated power loss keeps `O_DIRECT` writes, so it tests the files and the metastore, but not the log's cache flush.

## The check of 0.3.0

A fifth model, which had written none of the code, wrote a new recorder with [the same method](#method). Half of its row writes use Google's Go client through the gateway. It concentrated on the new features and on what the last check left out.

| Promise | Check |
| --- | --- |
| P1 to P5, multi-scans, counts and aggregates | Each reply must be a state that real time allows, during moves, splits, merges and compactions. One scenario has values of up to 3 MB, and up to 20,000 columns. |
| Aggregate families apply an input once | They are in the row model, and four counters are shared. After a gateway's crash, a resend with a token must apply once; one without is exempt, as documented. |
| Compact pages | Scans of regular rows with odd ones among them. They need a source address other than loopback, so the first runs had none. |
| A snapshot or backup is one instant | It is restored under faults, whole and by range, from a directory or an S3 mock, and also into another cluster. No included write began after an excluded one was acknowledged. |
| Backups | Seven kinds of damage change no table. Commands are killed, prunes run beside backups, and the copying server or the whole cluster fails. TTLs and dropped families. |
| Import and export | Bulk imports are interrupted, and resumed after deletions and splits. Parquet keeps binary keys, extreme timestamps and a row of 60 MiB. |
| Undrop, purge, reclamation and revocation | Commands are compared with generated rows, across crashes of all nodes. |

The faults on one machine were kills, pauses and isolation; old, empty, damaged and full server disks; old, empty and full coordinator disks; stops and returns of three and five coordinators; and kills of the gateway. One scenario uses TLS. Nine virtual machines, with TLS, had power losses of one, two and three servers, of one and all coordinators, and three times of all nodes.

**It can fail.** Builds without the read's lease check, without deduplication and without a snapshot's hold on writes gave 47, 308 and 6 violations. The last went undetected at first; it needs faster writers and throttled servers, which are now a scenario. All 24,029 wrong replies that were added to the records below were detected.

| `1d10fd7` | One shared machine, eight runs of about a minute | Nine machines, one run of 200 s |
| --- | --- | --- |
| Wrong answers and lost writes | 0 | 0 |
| Acknowledged row writes | 739,218 | 182,731 |
| Rows compared | 16.6 million | 5.1 million |
| Faults | 72 | 10 power losses |
| Snapshots; backups restored | 136; 93 | 40; 36 |
| Longest write | 5.6 s | 7.1 s, with outages of 4 s |

### Findings

| Finding | Cause | Fix and test |
| --- | --- | --- |
| On `cf656fe` and `affd3cd`, compactions silently lost rows: 10 of 12,000 in one table. | A counter that scans also use chose the buffer to reuse. Moving its increment let a file's eighth block overwrite the seventh. | The buffers rotate by themselves. Eight existing tests fail on those commits, among them `TestCompactionReusesItsInputBuffers`. |
| A prune deleted older backups although a file of the kept one was truncated. | It compared only names. | It compares sizes. `TestPruneKeepsAnOlderBackupIfAFileOfTheNewestIsTruncated` |
| A backup from a time when the clocks were ahead stayed the newest, so a prune would delete each later one. | Ids sort by cluster time. | A backup that would sort before an earlier one is refused. `TestBackupThatAPruneWouldTakeForTheOldestIsRefused` |
| A revoked certificate got an empty table list, and still the list of servers. | The catalog checked only rights on tables. | It checks the certificate first. `TestRevokedCallerGetsAnErrorInsteadOfNoTables` |
| After every disk had been full, a restore and an undrop waited for over 90 s. This failed one of the eight runs. | No server takes regions for a minute after its impairment. | A new table uses such servers if there are no others. `TestUndropSucceedsSoonAfterASharedImpairmentEnds` |

The two defects of pruning and the list of servers came from reading.

### Two changed tests

- `TestRunningMemberStopsForTheComparisonOfLogs` erases a stop's announcement. That gives exactly its earlier state, and its assertions are unchanged. The model test and the runs above cover announced stops with an empty disk.
- The test of fragments no longer overwrote a large payload, which the log now retains. That was weaker than the new contract: it now overwrites the payload in its callback. The engine's fake log retains payloads too, for `TestPayloadThatTheLogRetainsIsNotReused`.

### The repetition for 0.3.0

A sixth model, which had written neither the code nor the recorder, ran every scenario again with new seeds, and added these faults.

| Added | Faults | Result |
| --- | --- | --- |
| Partitions | 21, of 8 s or more: random and one-way links, servers from coordinators, the leader from servers, links among servers or coordinators together with a crash, and a minority with the leader | Ten regions were written and the whole loaded table counted while the cuts lasted, within 4.7 s of the cut or crash. That includes a delay of 2 s. |
| A frozen gateway | Nine. In five, two servers crashed meanwhile; one of those lasted 82 s, longer than request ids are kept. | No write applied twice, with no exemption for resends. The client's deadline was 90 s, so this tests the gateway's own retries. |

| `9c6ae0f` | One shared machine, 12 runs of one to three minutes | Nine machines, one run of four minutes |
| --- | --- | --- |
| Seeds | 9700 to 9707, 9712 to 9715 | 9720 |
| Wrong answers and lost writes | 0 | 0 |
| Acknowledged row writes, about half through the gateway | 1,842,867 | 239,168 |
| Rows compared | 35.2 million | 6.0 million |
| Faults | 106 | 10 power losses |
| Snapshots; backups restored | 329; 322 | 40; 36 |
| Longest write, in runs without a frozen gateway | 5.7 s | 7.4 s, with outages of 4 s |
| Added wrong replies, all detected | 31,167 | 2,746 |

The checks of commands passed with seeds 9708 to 9711. The three builds without a safety rule gave 397, 437 and 9 violations.

- **One timeout is not fully explained.** In seed 9704, a `CompactRegion` and the scan after it used up their shared 90 s, during ten faults and at load averages of 56 to 120. The recorder ignored the compaction's result and tolerates a read's timeout, so the run passed and its logs were deleted. In a diagnostic run of that seed, not counted above, the compaction took 10 s and the scan under 1 s. The probable cause is that a requested compaction shares a sixteenth of a core with the others while its server has reads, and starts again whenever its owner, the leader or the forwarding server fails.
- Seven temporary snapshots of killed backups remained after the power losses, the oldest for three minutes. Each new leader starts their minute again, as the docs now say.
- The test changes in `9602002`, `df5f8d2`, `140dae7` and `627359f` keep every assertion; this was decided by reading. After `140dae7` the simulation no longer has a client's first call during an outage, and a new client test covers the defect that it found.

### Not covered

Real S3, and files above 5 GiB; other languages' clients; a client's resend to a second gateway; cuts between clients and servers; wrong clocks, peak load and upgrades. Every failed write through the gateway counts as unknown, so its definite errors are not checked. The limit of 30 s is asserted only for probes during lasting faults. The check of revocation opens connections within the time for session resumption, but does not observe that they resumed. A prune does not read files, so it misses damage that keeps their size. The simulated power loss still keeps `O_DIRECT` writes.

## The check after 0.3.0

A seventh model, which had written none of the code, wrote a new recorder with [the same method](#method), and checks the record after the run. Each node has a network namespace behind one router, so a cut drops packets silently, datagrams included. Each run ends with a crash of all nodes and a read of every row.

| Promise | Check |
| --- | --- |
| P1 to P5; at most once | 96 rows have one writer each, which sets two families, increments a counter and deletes the row. Other writers insert rows. Moves, splits, merges and compactions run in most scenarios. |
| No stale read under leases from replicas | Five clients reach only the faulted server. Three of them send their reads just before it resumes. |
| `healthy` means three racks | The disks are listed at the first healthy status. Then a rack is destroyed, or the servers of two, or five pairs of disks in turn under a dropped table. |
| Reads and writes need no coordinator | A majority of three or five is killed or frozen for 22 to 37 s. One minority returns from a cut or a crash as another fails. |
| Rolling upgrade | From the released 0.3.0 and back, with faults in between, and a finalization beside an isolated server. |
| Full disks | Unequal disks of 150 to 450 MiB are filled by writes, or to the last byte by another program. |
| Change feed | A consumer resumes from its stored cursor every 3 s. Each row's changes must be exactly its acknowledged writes. |

The other faults were stalls of 20 ms to 4 s of a process, a machine or all nodes; isolation of servers and racks, also one way and beside a frozen or restarted replica; lost UDP; refused connections before the leader's crash; and overlaps of three. Clusters had four to nine servers in up to four racks, and three runs used TLS.

**It can fail.** Builds whose lease never lapses, and whose seal does not end the replica's grants, gave 7,949 and 1,906 violations in 90 s. All 3,065 stale replies that were added to the records below were detected.

| One to six minutes each, on two shared machines | Earlier commits | `bb346b3` |
| --- | --- | --- |
| Runs | 23 | 9 |
| Wrong answers and lost writes | 0 | 0 |
| Faults; a pass of restarts counts once | 721 | 254 |
| Acknowledged writes | 7,393,056 | 2,264,824 |
| Rows compared | 12,409,532 | 3,902,592 |
| Changes compared | 2,099,378 | 1,856,627 |
| Live files found on the disks, in enough racks | 5,431 | 1,453 |
| Longest call while only coordinators were killed, frozen or cut off | 1.3 s | 1.6 s |
| Longest call in a rolling restart, in which none failed | 0.3 s | 0.1 s |

Calls of 8 to 11 s lasted as long as a fault that the guarantees except: a server that restarted without a majority of the coordinators, a cut around three servers, or too few disks with space.

### Findings

| Finding | Cause | Fix and test |
| --- | --- | --- |
| A rack was cut off for 13 s, and another destroyed at the next healthy status. Its regions were down for 32 s. | The returned coordinator answered, but had no vote yet. | That is `degraded`. `TestSummaryNamesStateCauseAndAction` |
| After that fix, the same took 22 s once. | The coordinator reported itself ready just before it learned of its removal, probably on heartbeats that were queued during the cut. | The leader's Raft group decides. `TestCoordinatorThatIsUnawareOfItsLostVoteIsNotHealthy`. Ten repetitions then took at most 0.7 s. |
| One bit that flipped in a download failed a whole restore. | A wrong checksum was final. | The download is repeated once, so two damaged downloads of one object still fail it. `TestRestoreRepeatsADamagedDownload` |

These are unchanged:

- After such a cut, the status took up to 18 s to become healthy. In the two runs whose logs were read, the coordinator waited 12 s for Raft's notice of its removal.
- If a minority of three or five coordinators restarts as another crashes, reads and writes go on, but no failover can run until the second returns.
- Before the finalization, `check-stop` waited for 25 to 60 s five times, once beyond its timeout of 60 s, in a run with requested moves, splits and merges. In three runs without them it waited at most 9 s. A region that was moved on request was exempt from its return; [that was fixed later](rolling-restart.md#from-one-step-to-single-moves).
- Deletion protection permits a lower `--max-versions` with `--yes`.

### The known faults of 0.3.0

These were repeated with other sizes and shapes, and none returned.

| Fault | Repetition |
| --- | --- |
| No sync under gVisor | 40 writes there made at least 65 calls of `fdatasync` on each journal, and no asynchronous write. |
| Resends after a gateway's crash | Python's client wrote 34,765 rows through 16 kills, freezes and stops. No deleted row returned. |
| Timestamps, expired restores, destructive commands | The commands, under TLS. None of 1,500 ingestions into a `MILLIS` table replaced a concurrent write, and its region had at most 81 files. |
| Imports | Nine Parquet files of DuckDB and Arrow with 14 typed columns matched those libraries; three forms of a repeated header were skipped. |
| Backups | rclone and SeaweedFS behind a proxy that flips bits, drops replies, fails for 35 s, reports archived objects and replays deletions. Tokens expired every 8 s. A store that acknowledges a deletion and still lists the object can damage a backup; the format excludes that. |
| Growth | 1.2 million ascending keys in 90 s left two regions. A region with two lost blocks had four files after 40 flushes. |
| A first process, `memory.high`, a wildcard address, TLS tickets | Each behaved as the changelog says. |

### Changed tests

The removed lines of every changed test were read. Five tests had lost strictness, which `d54b6c0` restores.

| Test | Had lost |
| --- | --- |
| Fences of a briefly silent majority | It accepted 0 to 5. The count is 0. |
| Lost datagrams | The jitter of 20 ms and 10 of its 15 s. With them it failed: the shortest lease lapses for a moment when jitter begins. That is intended, so the first second requires only that nobody is suspected. |
| Moves in one pass | The bound of 40 for uneven counts also replaced that of 8 for load. |
| Full disks and lost blocks | The names of the servers and of the region. |
| Impaired servers | Three of five cases. |

The others follow intended changes. The simulation's long values have 24 KiB, so the threshold of 16 KiB still fragments them. Scripts that repeat a write after `ErrNoSpace` keep their models. The copy audit never passes on a segment that is truncated within 500 ms, but it does not fail either, so it cannot see a wrong status in that interval.

### Not covered

Power losses, wrong clocks and the restore of a snapshot from a later clock; FUSE; peak load and large data; full or old coordinator disks; an upgrade under TLS, and clients of 0.3.0; `replicate` and restores to a point in time; the etcd storage version and the benchmark's relay. The racks of log segments are tested only by destroying disks. The silence timeout was often above its minimum: 52 stalls of 20 to 250 ms caused at most 10 fences.

## The check of 0.4.0

An eighth model, which had written none of the code, checked `26ca1b8`. It read and extended [the previous recorder](#the-check-after-030), which planted only stale reads.

| Promise | Added check or fault |
| --- | --- |
| P1 to P5 during a handover | A stop or repeated moves, and 2 to 120 ms later a kill, stop, pause or cut of the source, the target or the leader. Also lost requests to the coordinators, lost replies, and stops while a majority is paused, killed or cut off for up to 13 s. |
| A needless takeover costs no answer | Stalls of 50 to 500 ms; the 59 in one run caused 20 fences. Clients keep reading from the stalled server alone. |
| A callback runs once, and by its deadline | `StartGet`, `StartMutate` and `MultiGet`, with cancellations. In four runs, connections are reset, delayed or silently emptied. |
| Ingestions, range deletes, snapshots and restores | One writer compares its whole table with a model after each operation, while that table splits, merges and moves. |
| `replicate`, `backup --follow`, `--at` | The commands are killed, or frozen while a successor starts, and the second site's servers crash. The copy must show each row's states in order, and equal the source after its promotion. A restore must equal the feed at its instant, and the recorded calls within 100 ms. |
| Mixed releases | Random nodes change to 0.3.0 or back, by a stop or a crash, with faults in between, also under TLS. The leader and a server are killed at the finalization. Two runs use the Go client of 0.3.0. |
| Power loss | Six virtual machines lose their unsynced writes. The recorder keeps its record in a file, because its machine fails too. |

The earlier faults of racks and coordinators ran again.

| | One shared machine, 20 runs of one to four minutes | Six machines |
| --- | --- | --- |
| Wrong answers and lost writes | 0 | 0 |
| Faults; a pass of restarts counts once | 747, of which 305 aimed at a handover | Under load, six power losses of all machines and one of a rack |
| Acknowledged writes | 5,158,788 | 753,457 |
| Rows compared | 11,032,453 | 1,603,871 |
| Changes compared | 3,426,351 | 670,068 |
| Ingestions; range restores; restores to an instant or the latest state | 438; 390; 55 | One continuous backup resumed, and restored equal to its table |
| Rows compared at the second site | 1,561,152 | |
| Longest call in a rolling restart | 0.05 s | |
| Longest call while only coordinators failed, without moves | 0.9 s | |

Calls of up to 14.5 s waited for a majority of the coordinators during a stop or a restart. No callback was over 0.27 s late, and no node panicked.

**It can fail.** Each local run plants up to 23 kinds of error in its record, such as a torn row, a repeated scan key, a lost change and a restore of another instant; all 408 were detected. A build whose seal does not end the replicas' grants gave 444 violations. The power losses keep `O_DIRECT` writes, so they cannot test `RWF_DSYNC`. One of the six therefore ran with the log's buffered appender, and a further one without that appender's sync gave 2,119 violations. **A build that ignores the id of an announced move went unnoticed** in 33 faults: only its own test covers that rule.

### Findings

Five runs reported violations, none of them a wrong answer.

| Report | Cause |
| --- | --- |
| `healthy` with a file in two racks, through the client of 0.3.0 | A client derives the health itself, and that one knows no rack violations. Both commands were then run side by side. The changelog now says so. |
| The same under a leader of 0.3.0 | That release does not promise three racks. The recorder now skips the audit then. |
| A write took 30.3 s, and two took up to 33.3 s with the client of 0.3.0 | The test discarded bytes above TCP, so no TCP timeout applied. A second silent connection within a minute [is kept for 20 s](overload.md), and one was kept for 26.6 s, probably because a new route restarts a call's timeout. This is unchanged. |
| Nine restores were older than the recorded calls | The recorder's error: its machine's wall clock drifted by 0.5% against the monotonic one. It now samples both, with the same tolerance, and that seed passes. |

Of two `replicate` processes that both waited through an outage, the one that was started first took over last, and the other exited. The copy was right.

### Earlier releases and the README

- On a fresh clone, `demo` and the README's local cluster work, and so do the commands in the README of 0.3.0.
- The Go, Python and Java examples of 0.3.0 give their output. The Go API has lost only `ServerStatus.BigtableAddress`, as the changelog says.
- Builds of 0.1.0, 0.2.0 and 0.3.0 each wrote 64,301 rows and a backup, and were killed. The exports were identical after the start, a restore, the finalization and a compaction.
- No test changed after `26ca1b8`. `4dfefa5` raises the limit on the rolling restarts of `kobalt-terabyte.json` from 360 s to 440 and 640 s.

### Not covered

The Bigtable API under faults; S3; wrong clocks, TTLs and changes of families; full disks; peak load and large data; a power loss of a mixed cluster or of a second site. The faults are timed at random, so it is unknown how many hit a move's commit.

## The check of 0.6.0

A model reviewer who wrote none of the code checked P1 to P5, the outcomes of failed writes, resends, feeds and restores. The recorders ran on e0859bc3, 9a99af03 and c7633422. Only their flags were adapted: none may repeat, and hosts on one kernel need `--machine-id`. No recorder found a violation.

| Recorder | Runs | Counts |
| --- | --- | --- |
| Every kind of request, under overlapping faults | 4 | 3,815,281 checked operations; longest outage 2.5 s |
| The same between 0.5.0 and 0.6.0, with rollbacks and the finalization; one run with the client of 0.5.0 | 5 | 1,646,521 checked operations; longest outage 1.8 s |
| Counters under groups of faults | 3 | 125,203 writes, 157 faults |
| Scans over TLS between network namespaces | 2 | 23,738 scans, 25 faults |
| Google's Go client under faults of gateway and servers | 2 | 233,503 writes, 60 faults |
| Power losses of all nodes | 2 | 24 losses; 131 tables and 15,069 rows |
| Feeds and a second site; restores; administration; wrong clocks of a minority | 1 each | 108,011 events; 122 verified restores |
| The simulation, seeds 114400 to 114560 | 161 | |
| `TestCountersSurviveFaultsDuringTakeovers`, which aims its faults at the commits of activations | 246, and 12 with the race detector | 2,776 activations in the 246 |

Two checkers were shown to fail: the first on a record with falsified stale reads, and the last when an activation omits the successor's log.

### Findings

All came from reading the code.

- [W380](bug-W380-merge-lowers-frozen-clock.md) and [W381](bug-W381-outage-passes-expiry-bound.md): the fixes of B116 and B120 each let a restore revive an expired cell. Both were reproduced and are fixed.
- The loop that reopens a region with undecided records ended if the region's publication took over 100 ms. 903b887e fixes that; no test reproduces it.
- The checker of copies omitted a successor's log until its route was stored. c7633422 fixes that.
- Refuted by a test: a restore to an instant that only servers without coordinators had passed twice. It is refused.

Reading found no fault in the activation, the event loop, the deferred writes of a batch, the fixes of L125 and L270, or the boot ids. The tests that changed with the takeover and with the fixes of time and definitions are as strict as before, with two remarks. A test of polls bounds the requests of all clients together, with the same total. In the test of a start's earliest clock, the servers' clocks now agree with the expected one.

### Not covered

SQL; Python, Java and Node clients; S3; full or damaged disks; peak load and large data; real machines. The aimed takeover test has no etcd and no node of 0.5.0. The fixes of L125 and L270 were only read.

## The check of 0.6.0 under overload

A model that had written none of the code checked the changes from cd21a5b4 to 3e23e8d3. Its recorder uses the Go client, `regiondb sql` and PostgreSQL's protocol, against five servers and three coordinators. All processes shared five cores of a busy machine.

### Promises and method

One table has 600,000 readings, and one writer for each row at a time. A row holds its version, a weight, and two numbers that sum to that weight. So a total's weight is exact, and its count and its sum of versions have bounds. Up to 12,000 calls and 120 batches are in flight, with timeouts of 20 ms to 4 s. A server reported overload in 84% of the status samples.

| Promise | Check |
| --- | --- |
| P1, P2, P5 | Each row of a get, callback read, multi-get, scan or query is one whole version, no older than the last that was acknowledged or read before the call. |
| P3 | Scans of up to 200,000 rows, multi-scans and ordered queries, in both directions and with ranges of key times. An omitted row must have been absent. |
| P4 | `verify --cluster` probes every server beside the load, in three runs, one through the gateway. Calls with the default timeout are timed. |
| A write with any error but "outcome unknown" did not apply; none applies twice | No read may show a refused version. Up to three million puts and increments a run have keys of their own, which a final scan compares with their outcomes. So do range deletes. |
| A batch keeps the order within a row | It appends about 30 numbered bytes to each of four rows. |
| SQL, `count` and `aggregate` read each row once | Eight kinds of query and four of total, over up to the whole table, by meter, by hour, by both, or as one group. |

The faults were crashes of one, two or all servers, pauses, stalls of 50 to 500 ms, throttling, clean stops, isolation, cuts from the coordinators, empty and old disks, and a pause or crash of the leader during a failover. Some were aimed at a region that the status showed in a move, split or merge. In three runs the clients' connections lost their replies and were reset every few seconds. Two had 1,200 regions; a further run of that size, with a counter in the build, showed replays in groups. One used TLS, one a server and one a client with the race detector. The last six also changed a TTL every 5 s, and the last four ingested files, deleted ranges and paused compactions under the queries.

| Runs of 60 to 100 s | 6ccb9b12 to 626623fa | 3e23e8d3 |
| --- | --- | --- |
| Runs | 12 | 2 |
| Violations | 11, all W621 | 0 |
| Faults; aimed at a transition | 215; 49 | 42; 6 |
| The balancer's splits; its moves for load or evenness | 21; 545 | 4; 113 |
| Acknowledged writes | 21,663,050 | 5,817,814 |
| Writes with `ErrOverloaded`; other definite failures | 3,588,843; 1,133,404 | 539,295; 210,682 |
| Writes with an unknown outcome | 2,820,239 | 768,620 |
| Rows compared | 114,733,058 | 22,269,163 |
| Queries; counts and aggregates | 5,095; 2,965 | 1,016; 496 |
| Rows in their totals | 1,466,199,289 | 246,887,148 |
| Longest get or write with the default timeout | 9.9 s | 9.3 s |
| `verify` with its own faults, seeds 124000 to 124006; violations | 6, one an upgrade from 0.5.0; 0 | 1; 0 |
| Seeds of the simulation, from 124200 to 124999; failures | 351; 1, W620 | 199; 0 |

Nine queries failed, each a new command that found no server listening. Three schema changes exceeded the recorder's timeout of 10 s during faults; they were not traced.

**It can fail.** A run with falsified replies reported 20 kinds of violation. In a build whose server reports a delayed batch as shed after applying it, 821 refused writes were seen. That build also skipped a row at the end of a full page, which gave 109 wrong totals and omissions.

### Findings

Both need the files that precede a schema change, which exist only until the next compaction. No release has the code that exposed them.

- [W620](bug-W620-move-divides-schema-group.md): a move revived an overwritten version, or stored a manifest on which each successor panicked. The simulation found it.
- [W621](bug-W621-group-retains-seek-key.md): a range of key times missed rows. Eight runs had passed before the first one with schema changes found it, and the five after the fix passed. `verify` and the simulation send no such query.

Reading found no fault in the windows and held calls of the client, the outcomes of shed and rerouted writes, the memtable's tree, the replay in groups, the shorter lease, or the log's state from the mirror. It had also missed both findings. Without the mark that 7a0525c9 adds for L420, its test fails 30 of 30 runs, and with it none. No test has a seal that fails with a disk error.

### Not covered

Power losses, full or damaged disks and wrong clocks under overload; SQL joins, windows and changes of a table's SQL schema; several versions or expiring cells under queries; SQL beside nodes of 0.5.0; Python, Java and Node clients; data beyond memory; thousands of clients; real machines. The balancer split only 25 times, so few faults met such a split.

## The check of 0.6.0 with queries in verify

A model that had written none of the code checked the changes from ab3b0656 to 05fbf1e1. The last recorder of queries was not kept, so this one is part of `verify`. All processes shared about 15 cores of a busy machine, so the times are upper bounds.

### Promises and method

| Promise | Check |
| --- | --- |
| P1 to P5, the outcomes of failed writes, resends, feeds and restores | `verify` as before |
| SQL, `Aggregate`, `CountKeyTimes` and scans by key time read each row once, as a get would have found it | A second table has 20,000 readings and a schema. It gets corrections, deletions and region actions. Each row of twelve kinds of query must be a write that was current during the call. Each count and sum must lie within what those writes allow. |
| The same with little memory, and through PostgreSQL's protocol | A temporary variant with 192,000 rows and four clients. It refuses page memory at random, and in the runs over TLS sends half of its statements to a gateway of 128 MiB, half of those as cursors. |
| A write applies at most once, also across splits and under overload | In all but one run over TLS, up to 150 callers of that variant send batches of 200 increments with timeouts of 20 ms to 5 s. Each result must lie between the caller's last one and its count of possible writes. Four times as many callers check gets. |
| A query returns what PostgreSQL returns, or an error | 54 statements aimed at recursion, rows in `IN` and arrays of percentiles: 36 equal results and 18 errors |

The faults were those of the catalogue, clocks and throttling included. Clusters with TLS got crashes, clean stops, isolation, pauses and 14 s of throttling. The simulation ran with a second table of 2,000 rows; it normally has none, so that its seeds keep their histories.

| Runs of 60 to 120 s | bb5c6cd3 to adf4b1f8 | 2455c333 | 05fbf1e1 |
| --- | --- | --- | --- |
| Runs; of those over TLS | 21; 6 | 4; 2 | 3; 1 |
| Lost writes and wrong answers | 0 | 0 | 0 |
| Other violations | 3,052 of B922, 16 of B920, 2 slow scans | 0 | 0 |
| Recorded operations; of those queries | 1,752,569; 18,246 | 307,784; 2,625 | 224,211; 2,291 |
| Faults; moves, splits and merges | 389; 3,049 | 54; 531 | 55; 401 |
| Takeovers; evictions, where the logs were counted | 105; 6 | 33; 0 | 21; 0 |
| Increments under overload: acknowledged; unknown; shed | 4,757,189; 1,597,312; 8,836,074 | 1,700,704; 548,002; 3,556,004 | 927,898; 309,493; 2,412,594 |
| Rows of the gets beside them | 18,043,236 | 7,602,384 | 2,621,394 |
| Seeds of the simulation, from 137060 to 137499; failures | 340; 0 | 100; 0 | 30; 0 |

Three of the runs used the Bigtable API, three the race detector, and four were upgrades from 0.5.0. A fifth upgrade, which confirmed B922, is not counted. In the last two columns, no get or write took over 10.4 s. One reverse scan of 192,000 rows under overload reached its timeout of 35 s at the last meter.

**It can fail.** Each broken build ran for 40 s.

| Broken build | Wrong answers |
| --- | --- |
| A partition of a query ends after its first page | 168 |
| A page omits its last gathered rows | 36 |
| A scan page ignores the corrections of a run | 1 |
| The fix of W621 is reverted | 0; 4 in 60 s with 192,000 rows |

That version of `verify` did not find W621, because the files are rewritten soon after a schema change. The next check closed the gap.

### Findings

- [B922](bug-B922-earlier-leader-accepts-a-schema.md): a leader of 0.5.0 accepted a schema, whose queries then failed.
- [B920](bug-B920-verify-rejects-shed-calls.md): `verify` took shed calls for violations.
- [W980](bug-W980-held-cursor-uses-later-transaction.md), by reading; a review found it too.
- The two slow scans were a fault of the new check, which limits a whole query to 30 s. They read 192,000 rows in pages of a random size from one row on, and had passed 16 and 94 of 96 meters. Pages now have at least 51 rows.
- With the race detector, 192,000 rows and overload on shared cores, batches took up to 18 s and scans timed out. No answer was wrong, and the cause was not traced.

Reading found no fault in the activation's waits, the eviction, the shared request ids and their table, the pooled buffers, the event loop, the batches' turns, the row reducer, the corrections in runs, the batched join, the gateway's shedding, or the recovery without a fenced server's records.

### The manual's promises

Against ab3b0656, the rewritten manual had weakened one statement and dropped four. fbcaef70 restores them.

- A minority of the coordinators had cost "only a failover", instead of having no effect.
- It lacked the 5 s after which a lagging log causes a failover, that a cut-off server's writes are kept, that a continuous backup has every write whatever the clock's steps, and that different rows may share a request id.

It also no longer says that a change's time lies between its call and its reply, that a new table knows no ids of an earlier one with its name, or that the ids which the Go client chooses survive a backward step. Those were restored afterwards.

Against 5db1249b, one promise is weaker on purpose: after all three processes of a log segment have ended, recovery needs two original disks instead of one. Writes to a region whose ingestion was committing are also listed as waiting without a majority.

### Not covered

Real power losses; TLS together with full disks or wrong clocks; joins of two tables, windows, TTLs and changes of the SQL schema under faults; Python, Java and Node clients; a gateway that sheds reads; S3; data beyond memory; real machines. Few evictions occurred, probably because the throttled server's peers were slow too.

## The check of 0.6.0 with joins, expiry and evictions

A model that had written none of the code took up the gaps of the previous check, on commits from 74eea8e2 to 35898522. All processes shared four cores of a busy machine.

### Promises and method

| Promise | Check |
| --- | --- |
| P1 to P5, the outcomes of failed writes, resends, feeds and restores, 30 s of unavailability | `verify` as before |
| A query reads each row once while regions move and servers fail | `verify` now also joins the readings to a third table that has region actions of its own, from either side, by an outer join and by `EXISTS`. It joins them to themselves, and reads them through a window. |
| No cell expires early or over a second late, and none returns | One write of readings in eight expires within 4 s. Its expiry counts as a deletion between those bounds, with 0.5 s for the clocks, and the first query that omits the row ends that interval. Runs that skew cluster time have no such writes. |
| A changed limit hides and restores nothing wrongly (P5) | About every 3 s the TTL is doubled and lowered again, with queries back to back meanwhile. |
| An eviction costs no answer | A temporary build evicts healthy servers at random and readmits them after 2 s, beside every kind of fault. Throttling alone gave 2 evictions in 15 faults, and 2 in 13 longer ones. |
| A call is shed only after 0.5 s or a quarter of its timeout, and then has no effect | 600 callers sent batches of 200 increments to five servers on two cores, through crashes and cuts, beside one run of `verify`. |

| Runs of 40 to 90 s | Unchanged eviction | Forced evictions |
| --- | --- | --- |
| Runs | 16 | 12 |
| Lost writes and wrong answers | 0 | 0 |
| Other violations | 0 | 1, B1070 |
| Recorded operations; of those queries | 1,083,377; 12,129 | 819,922; 10,001 |
| Faults; moves, splits and merges; schema changes | 221; 2,693; 1,155 | 178; 2,008; 1,076 |
| Evictions; their moves; takeovers | Not counted in all | 274; 1,448; 96 |
| Longest unavailability | 11.5 s | 10.9 s |
| Seeds of the simulation with 2,000 readings, from 145100 to 145499; failures | | 254; 0 |

Two runs were upgrades from 0.5.0, three used the Bigtable API, and one TLS. One of the 16 had the shorter probation, and no forced verdict. The overload had 2,689,420 acknowledged increments, 43,530 unknown ones and 5,748,170 shed ones; none was wrong or shed too early. A first attempt with `bench` ended early, because its generators lacked cores.

**It can fail.** Each broken build ran for 40 s.

| Broken build | TTL varies by 2 s | TTL is doubled |
| --- | --- | --- |
| The fix of W621 is reverted | 12 wrong answers | 9 |
| A changed limit applies to the earlier files at once | 0 | 9 |
| An idle region never advances its clock | 0 | Not run |

So the first form of the check was replaced; 11 of the 16 runs, 3 of the 12 and 169 seeds had it. The last row probably stays unseen because every region of this table gets writes. The model of time covers idle regions.

### Findings and second readings

| Subject | Verdict |
| --- | --- |
| [B1070](bug-B1070-verify-expects-resend-in-feed.md) | A fault of the check: the gateway behaved as documented. Its exemption has had no second reader. |
| The exemption of [B920](bug-B920-verify-rejects-shed-calls.md) | Too wide: it accepted a call that was shed at once. It now requires the queues' least wait. |
| A short timeout that ends in a queue (d091f021, 05fbf1e1) | Right, but it matched a text, and not that of the client's own queue. The client now keeps the error's type. |
| [H1060](bug-H1060-move-keeps-unreachable-holder.md) | Right for other holders, but it also dropped the owner from its replica set. Fixed in bf9d5291. |
| [H1040](bug-H1040-two-slow-holders-leave-no-successor.md) | Right. Repair still drops no copy without a full set in two racks. |
| bd7c8f9c | Every changed test is as strict or stricter. The one miss of the import's limit is pinned to 12.03, where 13 had hidden it. |
| `TestReadIsShedAfterHalfOfItsTimeoutInTheSocket` | As strict: it tests both sides of both bounds. |
| `Budget.LendBytes` | Right. A loan does not wait for reservations that are already granted, so both can hold 9/8 of the budget above the base until those end. A refused SQL allocation is lent for an instant too, which can refuse a Bigtable call with a retryable error. Both by reading only. |
| The leader's check of the cluster version | No test reached it for erasure deadlines or schemas. `TestLeaderRefusesDefinitionsOfVersion4UntilTheFinalization` covers creation, alteration and restore. |

Reading found no fault in the expiry clock, the group of a schema change, the eviction's handovers, the admission queue, the joins, or the gateway's matching of resends. The other changes since 0.5.0 were not read again.

### Not covered

Changes of a table's SQL schema under faults; expiry with skewed cluster time; SQL through a gateway under faults; the changes after 74eea8e2 by reading; real power losses, data beyond memory and real machines.

## The last check of 0.6.0

A model that had written none of the code checked the changes from 35898522 to **06e99949**, the commit of its last round. All processes shared six cores of a busy machine. It wrote the four fixes below, which have had no second reader.

### Promises and method

| Promise | Check |
| --- | --- |
| P1: durable on three machines, and seen by every later read. P2: atomic rows. P3: ordered, complete scans. P4: one owner, and 30 s. P5: no value returns. | `verify` with new seeds, natively and through gateways. Clusters with TLS got crashes, clean stops, pauses, throttling and isolation from a script. |
| They hold with wrong wall clocks, evictions and an upgrade from 0.5.0 | Runs with clock faults; a temporary build that evicts a random server about every 4 s; `--upgrade-from` |
| A query reads each row once | The queries of `verify`. Beside the runs with TLS, `psql` also sent totals, groups and reverse scans through a gateway, and in the last round the first rows by a formula. Their 60,000 rows were unchanged while the regions moved, split and merged. |
| A Bigtable write applies at most once, and not at all after a definite error | A separate recorder, which was not kept, offered up to 30,000 calls a second to a gateway on one core. Each write adds 1 to its own row, which a final scan compares with the outcome. Its callers were Google's Go client, and stubs with cookies, tokens, both or neither. A connection was reset every 2 s. All runs but one had node faults and a crash of the gateway. |
| Shedding corrupts no connection, and needs an overload | Each get of that load is compared with its value, and some calls have long, unique headers. One run offered only 1,000 calls a second, and none was shed. A client was also stopped with unread replies. |

| Runs of 40 to 90 s | 5798d538 to d048068c | 06e99949 |
| --- | --- | --- |
| Runs of `verify`; violations | 22; 0 | 8; 0 |
| Of those through gateways; with TLS; with clock faults chosen; upgrades | 10; 2; 2; 3 | 4; 2; 1; 1 |
| Recorded operations; of those queries | 1,582,503; 16,860 | 533,182; 5,865 |
| Faults; moves, splits and merges; forced evictions | 312; 3,521; 39 | 123; 1,256; 41 |
| Longest unavailability | 13.1 s | 9.7 s |
| Queries of `psql`; wrong or failed | 257; 0 | 392; 0 |
| Runs of the recorder; violations | 3; 0 | 1; 0 |
| Its writes: acknowledged; refused; unknown | 140,895; 17,096; 520,218 | 99,140; 13,478; 287,690 |
| Of the unknown ones, shed at their headers | 157,277 | 159,859 |
| Its gets that were compared | 47,823 | 71,266 |

**It can fail.** A build that gives shed writes `ResourceExhausted`, and lacks the fix of W1300, had 462 refused writes that had applied. An earlier run of that build showed none. It shared its cores with runs of `verify`, and only 1,711 writes were acknowledged.

### Findings

All four came from reading, and no release has them.

| Bug | Finding |
| --- | --- |
| [W1300](bug-W1300-token-resend-gets-definite-error.md) | A caller with both cookies and tokens got a definite error for the resend of an applied write. |
| [W1301](bug-W1301-split-reset-ends-call-as-internal.md) | A shed call could end with `Internal`. |
| [H1302](bug-H1302-stopped-caller-fills-gateway.md) | One stopped caller made an idle gateway refuse all others. |
| [B1303](bug-B1303-refusal-lacks-table-size-update.md) | A refusal broke a new connection with a smaller HPACK table. |

Reading found no fault in the decoding of refused header blocks, a batch's turns (35898522), the eviction by a fence, the hedged reads of files, the copy of a get's row, the records for a reducer, or the divided check of a restored index.

Under this mixed overload a gateway serves few reads, because writes have priority: 3 to 18% of the gets succeeded. Of the writes with an unknown outcome, 7 to 23% had applied. The cores were shared, so these are no measurements of goodput.

### Not covered

Python, Java and Node clients, and proxies, under overload; most of the SQL changes by reading; TLS with clock or disk faults; real power losses, data beyond memory and real machines.

## The last check of 0.6.1

A model that wrote none of the code checked **070ab62f**. No record had a lost write or a stale read. It found one wrong refusal, [B3210](bug-B3210-frozen-owner-refuses-new-family.md).

### Method

Unchanged binaries ran as separate processes on six shared cores, mostly for 40 to 100 s. Earlier testers' recorders checked each row for linearizability or against a model, while regions moved, split and merged. The checker for Python is new. All four falsified runs failed: stale reads, lost writes, skipped rows and repeated additions. One check was relaxed: a follower or `replicate` may exit at its start if no server runs, as the client documents.

| Faults | Operations | Verdict | Undecided rows |
| --- | --- | --- | --- |
| Kills, pauses, cuts, delays, racks, overlapping failovers; five runs, one with TLS | 1,849,223 on rows | Pass | 0 |
| Partitions of about a minute; no coordinator majority | 393,961 on rows | Pass | 0 |
| Overload, throttling | 179,386 on rows | Pass | 0 |
| Bursts, overload, kills | 812,713 on rows | No violation | **170** timed out |
| Mixed releases with replaced disks; rolling upgrades from 0.6.0 and 0.5.0; a rollback to 0.6.0 | 661,260 on rows | Pass | 0 |
| Node faults beside backups, restores and a second site; three runs | 8 million row reads | Pass | 162 reads skipped |
| Gateway and server faults; Go and Java through HAProxy; Python directly | 1.6 million writes; 14,332 calls | Pass | 0 |
| The same, with change streams | 601,776 changes | Pass | 0 |
| Kills, pauses and cuts under SQL | 5,965 queries | Pass | 0 |
| 24 simulated power losses | 11,299 rows | Pass | 0 |
| Corrupt, full and failed disks | 62,700 | Pass | 0 |
| Clock steps of a minority | 78,313 gets | Pass | 0 |
| Coordinator faults | 60 s of administration | Pass | |
| A frozen clock | 14 kinds of request | B3210 | 0 |

The longest probed outage was 10.6 s. With `--confirm-reads=false`, the frozen server gave stale reads, as documented.

### Promises checked

P1 to P5 of the [guarantees](../docs/guarantees.md), except the count of copies; unknown outcomes; request ids and Bigtable resends; versions, expiry, range deletions and ingestion; aggregates and SQL reads; feeds; snapshots, backups and a second site; upgrades without failed requests. New in this release: no stale read after a frozen clock, and the refusal of a Bigtable write that a server timestamp would hide.

### Not covered

Speed, memory budgets, over six servers, real machines and power losses; rights, certificates, erasure and deletion protection; import and export; SQL's agreement with PostgreSQL; Node, `cbt`, HBase and chained proxies; S3, pruning and promotion; missing mounts, older disks of all coordinators, slow coordinator disks, and clock steps of a majority.

### Promises that are weaker than those of 0.6.0

Each read takes a further round trip. The 30 s need coordinator syncs within 0.75 s, and except servers on other disks and an overload of over 200 servers. A resend must come within 10 minutes. The memory budget, the space of changes and the feed's cursor have the README's open bugs. Most of these state limits that 0.6.0 had too, but did not name.

## Open points of a code review

A review of the changes from d620c62 to 87113dd proved one lasting outage, which 1797362 fixes: a silent connection with 16 expired calls refused every later one. It also raised three points that no test has reproduced, and that are unchanged.

- `RemoveLargeFile` truncates a file before its unlink is synced. If a file system reorders the two, a power loss leaves a short copy until it is collected or scrubbed. A directory sync would close the gap.
- `newSourceSet` compares a file's replicas with those at its first opening, so it misses a return to exactly that set. That matters only after the file has been on more than eight servers.
- After one slow probe, a client's next burst of over 16 calls can back off once although the server has recovered.
