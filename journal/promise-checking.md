# Checking the promises from outside

**Decision.** `regiondb verify` records every call and reply under faults, and searches for a linearization of each row. A scan counts as one read per row in its range, and a search that times out is a violation. Its faults come from [the shared catalogue](fault-catalogue.md).

## Problem

P1 to P5 have to be checked on real processes under faults, from calls and replies alone. A check that cannot fail is worthless, so each has to catch a broken server.

## Design

| Choice | Alternative, and why not |
| --- | --- |
| One linearizability search per row, with a five-column row as the state | Version numbers per row are cheaper, but cannot express increments, appends and check-and-mutates with unknown outcomes. |
| A scan becomes one read per row that it returned, and one read of an absent row per key that it passed | A separate rule for rows that are "present and unchanged throughout" checks fewer rows, and needs its own reasoning about unknown writes. |
| Unrouted, open-loop probes of every server | A client with stale routes learns the new owner within a second. It sends nothing to a paused server late in the pause, when the successor has overwritten rows. |
| Zipf-distributed writes over 2,000 rows | With uniform writes over a few hundred rows, each is overwritten within a second, which hides what files and logs lost. |
| Clients that lose one reply in 100 | A kill rarely falls between a sync and its reply, so retries of applied writes would be too rare. |
| A search that times out is a violation | Porcupine suggests counting it as success. |

The alternatives were reasoned about, not built.

## Bounding the search

Three shapes of history made the search exponential, so that a correct run could end as `undecided`. Each remedy only excludes orders, and so cannot accept an invalid history. `TestVerdictEqualsThatOfASearchWithoutReductions` compares the verdicts with a plain search on 3,000 random histories, without batches.

| Shape | Remedy | Steps of the model |
| --- | --- | --- |
| Unknown appends that had applied were tried in every order | A replied list fixes each one's result | over 660,000 in one seed; now under 30,000 |
| Every subset of two overlapping batches was tried | An entry may not skip an earlier acknowledged one | 1,100,000 in one seed; now under 30,000 |
| Each unknown increment or delete doubled the search until the end of the history | Searches that limit a write's delay to 1 ms, 0.25, 1, 4 and 16 s run first; only the unlimited one refutes | A synthetic history with 300 of them gets a verdict |

The third was the first guess, but the two slow rows in about 1,700 instrumented seeds were of the other shapes. A history that is invalid and has dozens of unknown increments of one row still ends as `undecided`, which fails the run.

## Removing one safeguard at a time

Each change was made alone in a scratch copy; the product has no such switch. `verify` ran seed 1 for 60 s, and the simulation ran seeds 1 to 200.

| Removed | `verify` | Simulation | Tests that fail |
| --- | --- | --- | --- |
| The lease check of a request | 22 violations; the first is P4, by a probe | 27 seeds | `TestFormerOwnerAnswersNothingStale` |
| The wait for the third copy's sync | Not caught | 3 seeds | `TestAcknowledgmentWaitsForEachOfThreeSyncs`, `wal.TestSimulation` and two more |
| The `fdatasync` itself, on every third server | Not run | Not run | `TestAcknowledgmentWaitsForEachOfThreeSyncs`, `wal.TestSimulation` |
| The seal | Not caught | 3 seeds | `TestOneSealStopsAPausedOwner`, `TestSealFailsPendingAndLaterAppendsButNotCopies`, `wal.TestSimulation` |
| The duplicate check | 43 violations | Not run | `TestEngineMatchesModel` |
| Row tombstones in a compaction that leaves older files out | At first none; then 146, the first P5 | Not run | `TestPartialCompactionKeepsTombstones`, `TestEngineMatchesModel`, `TestMergeMatchesModel` |
| Range tombstones in such a compaction | At first none; then 64, the first P5 | Not run | The same three |
| The cursor rule: a scan skips to the cached end of its region | 96 violations, the first P3 | Not run | At first none in `client`; then `TestScanAdvancesByTheReplyNotByCachedBounds` |

Two checks had to be strengthened:

- With small, compressible values every file counted as the same size, so every compaction included the oldest file and needed no tombstones. One value in 16 now has 24 KiB of incompressible padding, and some flushes cover the whole table.
- No client test had a cached region that was wider than the real one without a redirect.

`verify` is a poor detector of the other two. A killed process loses no unsynced data, and a run loses only one disk at a time. The seal matters only for a server that is fenced while its lease is valid and its log still works.

## Bugs found

None of them was a wrong answer or a lost write.

| Bug | How it showed | Fix |
| --- | --- | --- |
| A move to a server that was cut off from its peers succeeded. The target missed the final flush, could not open the region, and reported no impairment. | One log line in a run that passed, because the target was fenced for another reason. In memory, the region was still unavailable after 2 minutes. | The owner keeps the region if the target does not answer. An owner whose reads keep timing out on live replicas reports an impairment. |
| A starting server answered "method is not served", which the coordinator passed on as permanent. | Five failed flushes and moves in 12 runs. | It answers "unavailable" until its handlers are registered. |
| A client that had made only administrative calls gave up at once while all servers restarted. | Failed region actions after `kill_all`. | Any successful call shows that the seeds are right. |
| The fault relay stalled links that were not cut. | Five of the first eight runs. | See [local-partitions.md](local-partitions.md). |

The slowest recoveries from one fault are from partial partitions: about 11 s for a server that reaches the coordinators but no peers, and 19 to 21 s if it does not reach the leader either.

## Runs

All are of 60 s with distinct seeds, up to ten at a time on a shared, overloaded machine. The median operation took tens of milliseconds, so a run had about 16,000 operations, and the waits are no measure of failover time.

| Code | Seeds | Operations | Node, disk and network faults | Region actions | Violations | Longest wait |
| --- | --- | --- | --- | --- | --- | --- |
| `be80d21` with the two partition fixes | 3001 to 3075 | 1,147,726 | 833 | 8,989 | 0 | 18 s, across three kills of all nodes |
| `d4908e4` | 4001 to 4059 | 1,069,552 | 808 | 7,229 | 0 | 13 s |

Between the relay fix and those, 146 runs on earlier versions of the system and the load found no wrong answer. Three of them used the race detector, 12 had only partitions and full disks, and 12 concentrated on the coordinators.

Two of the 146, seeds 1012 and 1013, broke the 30 s limit. Both included a kill of all nodes while the machine's load average was 300 on 32 cores, and the cluster ran at low priority: starting its eight processes took 12 to 17 s. The limit is unchanged. The injector now starts the nodes together, and the later runs had normal priority.

With standbys, the supervisor, ingestion and snapshots, seeds 1 to 100 ran for 60 s, four at a time on virtual machines of 8 cores. Every fifth used `--api bigtable`. No run had a wrong answer or a lost write.

| Code | Operations | Failed seeds | Longest wait of the others |
| --- | --- | --- | --- |
| `61858b2` | 4,280,623 | 7: a coordinator's clean restart [stopped the cluster](absent-coordinator.md#figures) | 15 s |
| `de16bc7` | 4,216,789 | 36: [the fault relay](local-partitions.md) stalled links that were not cut | 11 s |
| `d2a3f09` | 4,343,265 | none | 26 s in seed 7, and then 15 s; the median run's was 5.4 s |

In about one run of 15, a coordinator lost its vote before the first fault. The wrong guess was a stall of the machine; the same seeds and coordinators recurred. `verify` pauses a node while it copies its disk for `old_disk`, and records no event for that. On those machines the first copy evidently took over 2 s. Seed 7 then kills a second coordinator and restarts the third.
