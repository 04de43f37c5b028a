# One mechanism for each job in the data plane

**Decision.** A region writes every file through one `job`, pauses writes through one function, and has four parts with their own state. Uploads and transfers share one session type. The file store has no partition detector. The goal of 2,500 fewer lines is **missed**: these steps removed 102.

## Problem

Searches for dead code and repeated text had [found nothing](package-boundaries.md). The guess was that policy and mechanism were doubled instead. So the engine, the server, the log, the file store, `base` and the row encodings, about 27,000 lines, were read whole by someone who had not written them.

## Replacements

Lines are those of the core, without tests and generated code.

| Commit | Before | After | Lines removed; added |
| --- | --- | --- | --- |
| 23ccb9b | `fileJob`, `fileWriter`, `outputFile`, `lazyFile`, `changeJob` and `changeOutput`; three flags that keep a file whose commit may still happen; a second memory charge for ingestions | `job`, `output` and `sortedFile`; one flag; one charge | 472; 408 |
| 76c5cfd | Two tables of goroutines with their steps and buffers; a count of bursts beside a time of transition | `session`; one count | 184; 178 |
| f298144 | `Region` as its own clock, read state, back-pressure and compactor; four functions that move a memtable's charge; two ways to take memory from the cache | `recordClock`, `readState`, `writeLoad` and `compactor`; `moveCharge`; `updateCache` | 436; 495 |
| 3c21168 | Four callers that lock and then pause; a goroutine and a count for each relocation; eight one-line read handlers | `pauseWrites`; an expiring map; one helper | 313; 264 |
| 74c1638 | A detector of replicas that this server cannot reach | Nothing: the [overlay](partial-partitions.md) reaches them | 48; 6 |

`Region` declared 109 methods and declares 77. Twelve of the others are still promoted from two embedded types. It had five locks and has four; the fifth is the compactor's. One duration constant is gone, and the timer sites are as many. Nothing was benchmarked, since a get, a scan and a write execute the same statements.

The first step found a fault. A range restore that rewrites its source shared the target's TTL clock with compactions. While the target's expiry was held, cells that the snapshot had expired came back. `TestRestoreUnderHeldExpiryReturnsNoExpiredCell` fails without the fix.

A schema change now compacts the files of the previous change before it takes the pause lock, so that no longer delays a move, a snapshot or an ingestion.

## Why so little

The guess was mostly wrong. The sets that look alike already shared their core, and a shared type costs about as many lines as its two copies saved.

| Candidate | Why it stays |
| --- | --- |
| The two stepped protocols on the wire | Clients of 0.3.0 use both. |
| A snapshot's cut without its goroutine | A draft with a mutex and one timer was no shorter. |
| One lock for pauses and flushes | A cut must wait for a flush, but give up on a pause after 250 ms. A flush would also hold one of four slots throughout a clock repair. Both need special cases. |
| One repairer for regions and snapshot parts | They are two instances of one type. The listing of parts would need its own loop, so that regions never wait for a coordinator. |
| Repair of files and of log segments | They share placement and the budget. One copies whole files under holds, the other ranges of records. |
| The preloader as part of warming | Its paced reads would occupy the slots that load indexes after a takeover. |
| One detector for stuck reads and writes | That of reads takes no lock, and would report a write up to 5 s later. |
| Metrics by table from the engine's totals | The totals of dropped tables would never be freed. |
| The measurement of unflushed deletions; the flush of an idle memtable | The age rule sees only files. Without them, a deleted or expired table keeps its space for an hour. |
| The server's periodic loops as one | Two of them wait for the metastore, and would delay the others. |

Thousands of lines could go only with a feature or a speed-up, such as the change log, standbys, the adaptive background budget or the asynchronous journal.

## What was hard to follow

| Where | Change |
| --- | --- |
| A memtable's charge changed in four files, by different rules for a flushed and a standby's buffer. | It moves by `moveCharge`, and ends with the last reference. |
| Jobs took memory from the cache themselves, and the scheduler did so for the other accounts. | Both call `updateCache`. |
| Nothing said what happens when an account reaches its share. | `memoryLedger` has a table. |
| An ingestion's three thresholds each subtracted or added its buffers elsewhere. | `exceedsMemory` states the exemption once. |
| `hasDeletions` and `deletionTimestamp` encoded one value. | One field. |
| In the file store, a "holder" was an incarnation that may commit a file, and elsewhere a server with a copy. | It is a committer. |
| The account of request ids is an estimate that the scheduler overwrites at each tick, and that large results raise in between. | Left. An exact count would add work to every write. |

## Two earlier changes of tests

**The simulation's limit of 16 GiB** hides no fault. The binary collects no garbage, so the limit bounds all that it ever allocates. Before 4a37bcb, seed 20000 allocated 10.0 GiB: 39% for the in-memory disks and their copies, and at most 6% at any other site. It now needs 8.3 GiB, for 21,534 operations. That is 0.39 MiB each, against 0.11 to 0.31 for eight other seeds.

**The tests of sealed logs** (468b60b) keep every assertion. One delays the failing fence, so that a premature seal can arrive. The other runs at both cluster versions, and no longer seals the owner's own replica, which had masked its mutant. That left the case of all replicas sealed without a test, so it now runs both.
