# Package boundaries and the size of the tree

**Decision.** A part of a large package becomes a package if it has invariants of its own and needs none of the package's locks. So `region` gave up `dedup`, `resolve` and `compaction`; `coordinator` gave up `planning`; and `bulk` gave up `spool` and `timeparse`. "Merge" means the merge of a read's sources, except in the names that users see.

## Problem

The code grew by over half after 0.2.0. `region` and `coordinator` had 6,500 lines each, and `bulk` 4,800. The guess was that much of the growth was superseded or written twice.

## The search for code to delete

The guess was wrong.

| Search | Found |
|---|---|
| `deadcode`, with and without `-test` | One type that only tests use, the manual clock. |
| Fields, constants and protobuf fields without a reader or a writer | One field of the start gate's report. A few counters, options and `Store.ListServers` serve only tests, and stay. |
| RPC methods without a use | None. |
| `dupl`, and functions that share most of their identifiers | Four functions of about ten lines, now shared. The others differ in behavior, or are test helpers of a few lines. |
| Pacers and throttles | They limit different things: a job's CPU time, a copy's bytes, and the interval of log batches. The first two already use `x/time/rate`. |
| The fault injectors of `bench` and `verify` | One follows a schedule and also drives HBase. The other draws faults at random and checks availability. Both stay. |

A smaller tree would need fewer features.

## Boundaries that were not drawn

Standbys, ingestion and the scheduler use a region's mutex and private state. The coordinator's admin, recovery and balancer share its term and its index of the metastore. A package for any of them would export that state.

## Lines

Each cell is code / generated code / tests. The new packages add imports and comments, and each of 110 assignments that left an `if` header adds a line. The last row also includes unrelated changes.

| Commit | Core | Front ends | Test tooling and peers |
|---|---|---|---|
| e5c712c (0.2.0) | 34,812 / 7,652 / 14,000 | 7,475 / 0 / 2,555 | 16,057 / 1,962 / 2,738 |
| 63f7e2f (before) | 54,321 / 12,156 / 22,876 | 14,167 / 0 / 5,024 | 20,013 / 1,973 / 5,548 |
| 8a3b621 (after) | 54,999 / 12,146 / 23,114 | 14,309 / 0 / 5,054 | 20,179 / 1,973 / 5,560 |

```sh
git grep -c '' "$COMMIT" -- '*.go' | awk -F: '
  { group = "core" }
  $2 ~ /^(cmd|examples)|\/(frontend|cli|console|bigtable|bulk)\// { group = "front ends" }
  $2 ~ /^peers|(testing|bench|verify|simulation|integration|model|localcluster|memcluster|memnet|test)\// { group = "tooling" }
  { lines[group ($2 ~ /_test\.go$/ ? ", tests" : $2 ~ /\.pb\.go$/ ? ", generated" : "")] += $3 }
  END { for (name in lines) print name, lines[name] }' | sort
```

## What 0.3.0 had twice

An independent review of 0.3.0 listed these. Each row was checked against the code again.

| In 0.3.0 | Replaced by | What stays, and why |
|---|---|---|
| 15 failure detectors, three fence limits, and a string as the state of a slow server | One state and [one pure decision](server-health.md) | A stored string, read through `IsDemoted`, for servers of 0.3.0. The sources of evidence: replicas, the supervisor, reports and probes see different faults. Failover still spans the lease, the log, the leader and the client. |
| Six byte limits and three CPU pacers | [One background budget](background-budget.md) | The log's pacer and its limits on commits and announcements, which are foreground work; a backup's optional rate. |
| Two clients of the coordinators, three suspect tables, ten backoff formulas | `noderpc.Client`, `suspects.Table` and `clock.Backoff` | The log writer's suspects, [which its planner ranks](peers-and-retries.md#what-stays-separate). Seven adaptive timeouts and the failback delay double by their own code, since they are not delays between attempts. |
| Memory caps that summed to 119% | [One ledger](memory-ledger.md), whose shares sum to 100 | Requests have a budget of their own. Some buffers are charged and never refused, so that work makes progress. |
| Purge tiers, expiry sampling and a fourth threshold | [One age rule](reclaiming-space.md) | A full disk purges after 2 s. Unflushed deletions are measured, since the rule sees only files. |
| Two upload protocols; five callers that paused writes | `session` and `pauseWrites` ([data plane](data-plane-mechanisms.md)) | Both protocols on the wire, which clients of 0.3.0 use. |
| The memory holder | [Deleted](supervisor.md#the-memory-holder-is-deleted), with its assembly | Nothing |
| `Region` with over 100 methods and five locks | Four parts with their own state; `adopt.go` builds a `job` | 79 methods and four locks. Fewer locks need special cases. |
| `reassignment` embedded the recovery, the term and the coordinator | [Named dependencies](control-plane-size.md#named-dependencies) | It reaches them through its `recovery`. |
| Twelve untyped globals in `client/hook` | One generic type, without a global | The package, which keeps the extensions out of the public API. |
| Overloaded and everyday names | See [below](#names) | The public names of 0.3.0 |
| No assertion at run time; a simulation without Ribbon filters, fragments, aggregates or racks | The build tag `invariants`; seven thresholds and the racks [drawn from the seed](copy-audit.md); aggregates of each restored snapshot | The simulation has no etcd, so only `verify` reaches the start gate. |
| `network` and `protocol` imported each other; shipped commands in `testing` | `internal/layers_test.go` enforces one direction. `cluster` is in `frontend/localcluster`. | `demo`, `bench` and `verify`, which share the load generators and the fault injection of `testing`. |
| A manual of 29,400 words; an unstated compression ratio | 17,500 words, without the formats; the disk plan states its 5:1 | `docs/performance.md` still marks 19 targets as missed. |

## Names

| Term | Its one meaning | The others are now |
|---|---|---|
| holder | A server with a copy | `lease.Lessee`; the file store's committer; `listMajorHolders` for half of a region's bytes |
| gate | The coordinators' start gate | `processors.Limiter` |
| witness | A slot whose log proves an exclusion | A log's registered process |
| audit | The log of administrative actions | The file store's inventory; `testing/copycheck` |
| standby | A successor's cache of a region | The log's spare segments |
| successor | The server with the standby; of a key, the next one | The new regions of a transition |
| eligible | A server that may get regions | Placement's `penaltyDisqualified` |

`turnQueue` is `fairScheduler`, `Outline` is `ScanProperties`, and `Slowness` is `DemotionCause`. Inside, a remedy is a `DeclarationProposal`, and what is awaited is a blocker. `client.Remedy`, `Status.Awaited` and their JSON fields stay, because programs of 0.3.0 use them. So does the client name `auditor` in the histories of `verify`. Older journal entries keep the terms of their time.

## The core since 0.3.0

| Commit | Lines | Duration constants | Timer sites |
|---|---|---|---|
| 544d71a (0.3.0) | 55,114 | 264 | 181 |
| af4a3f1 | 63,987 | 292 | 197 |
| 26ca1b8 | 64,325 | 291 | 198 |

The core has grown with its features. The changes of names and types since 0.3.0 made it no shorter. The patterns count source lines, and miss a duration that is derived from another one.

```sh
count_lines() { git grep -hE "$1" "$COMMIT" -- 'client/*.go' 'internal/*.go' ':!internal/frontend' ':!internal/testing' ':!*_test.go' ':!*.pb.go' | wc -l; }
count_lines ''
count_lines '^(const |\s)\w+(, \w+)* += .*time\.(\w+second|Second|Minute|Hour)\b'
count_lines 'time\.(After|AfterFunc|NewTimer|NewTicker|Tick|Sleep)\(|context\.With(Timeout|Deadline)\w*\(|clock\.(Sleep|WaitFor\w+)\('
```
