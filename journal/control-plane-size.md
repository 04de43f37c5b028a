# What the control plane did twice

**Decision.** Each job that the leader did in several ways now has one mechanism. That removed about 220 lines, against a goal of 2,500, and three fixes added about 130. The rest of the code implements documented features.

## Problem

The core was to shrink after 0.3.0, and [grew](package-boundaries.md). Searches for dead code and repeated text found nothing, so the guess was that policy and mechanism were doubled. To test it, a reader who had not written them read the coordinator, the metastore without etcd, the catalog, cluster time, placement, the nodes' calls and the overlay in full.

## Replacements

The counts are of the declarations with their comments.

| Before | After | Lines |
| --- | --- | --- |
| The status, a restore and an accepted loss each asked holders for their copies | `surveyCopies` | 117 → 60 |
| The mirror's state and its update were two types; the deletion of a server had its own transaction loop | One type; `changeRecord` | 102 → 76 |
| An operator and the balancer each moved and merged regions, and a pass had two executors | `coalesceRegions`, `executePlan` | 161 → 144 |
| Coordinators and servers each cached their encodings of a catalog snapshot | `computeOnce`, in the snapshot | 113 → 97 |
| Counters as atomics, as plain numbers, and a conversion | One struct | 37 → 18 |
| Two loops deleted old records | `trimRecords` | 49 → 34 |
| Two checks that ranges cover the key space | `row.IsPartition` | 24 → 13 |
| Three hand-written swaps of a record | `SwapRecord` | 66 → 62 |
| Three lists of the administrative operations | One switch for each kind of operation | 145 → 144 |
| A restore and an undrop each ordered resolution, marker and outcome | `restoreOnce` | 79 → 80 |
| 13 maps and two lists under one mutex, at 37 sites; six of the maps had their own expiry | `syncutil.Map` and `ExpiringMap`, owned by their components | 81 added |
| 13 loops of concurrent calls | `syncutil.CallEach` and `RunEach` | 38 added |

The last two pay for themselves at their callers, and for little more. The timer sites fell by four, and the duration constants stayed.

The status no longer memoizes placements, because `AssessReplicas` selects no replacement. That costs 0.7 µs a file instead of 0.3 (`BenchmarkAssessFiles`, three runs each on a shared machine).

## What stays separate

| Candidates | Why |
| --- | --- |
| The mirror, the catalog and the directory of servers | One function derives the others from the mirror. The catalog has versions for deltas, and the directory is the interface that servers have too. |
| The loops for health, balancing, events and traffic | Their periods are 0.1 to 10 s, and a pass of the balancer or a metastore write blocks. In the reconcile pass either would delay a recovery. |
| Reports and speed probes | A probe is far more frequent, and must do no work. Both already feed [one decision](server-health.md). |
| `updateRecord`, `changeRecord` and the creation of a name | They tell a lost reply from a conflict by different evidence. |
| The removal of lost files by a recovery and from a live server | Only a live owner's manifest can be committed, and only a stored declaration outlasts a leader. |
| `callAny` and `CallHedged` | The first has timeouts for large listings, which would distort the adaptive one of the second. |
| The caches of the files' assessment and of retained space | The first may be a minute old in a large cluster. A new snapshot must show sooner. |

Of the coordinator's 7,957 lines, 1,835 are imports, comments and blank lines. Snapshots, backups and restores take 1,198, the status 705, the eviction of slow machines 357 and accepted losses 336. Removing 2,500 means removing features of that size.

## What the reader could not follow

| Place | Change |
| --- | --- |
| "Preferred" meant both the first server of a replica set and any server that may get regions | The second is "eligible". |
| `selectSuccessor` had five fallbacks, and the name of the function that picks a standby | `selectRecoveryOwner` lists them in order. |
| `Assigned` and `Replacements` of a recovery plan | `OldRegions` and `NewRegions`, as in the metastore |
| `AwaitedIDs`, `lifetime`, `relocateRegion` beside `moveRegion` | `AbsentHolderIDs`, `liveIncarnation`, `moveToReplicaSet` |
| Who closes each of a recovery's three channels, and why a restart leaves regions out of its plan | Comments. The structure stays, because three safety rules rest on it. |
| `PlaceReplicas` both judged and selected, and did not say that it is greedy | Two functions |
| Which lock guarded a component's map | Each has its own. |
| The package claimed that data is abandoned only after `DataLossAccepted` | It also is when all holders answer that they lack it, and the comment says so. |

## Named dependencies

Each component embedded `term`, which embedded `services`, so all had the same 17 fields and their methods. Commit 06f0806 removed both types, and `newLeader` now lists what each component uses. The term's state went, with its methods, to `taskGroup`, `eventLog`, `serverCaller`, `sampler`, `transitionRunner` and `loadModel`.

That added 165 lines of fields, imports and wiring. Keeping `term` as a named field would have cost none, and still shown nothing. Interfaces were rejected, because each would have one implementation. The lists show that `admin` uses 17 things and the status 14; dividing those two was not tried.

## The fixes

**A canceled status request** cached an assessment in which every holder was silent. The inspection now runs under the term's context, and concurrent requests share it unless a server record has changed between them. Without that condition, a request after a restart could get "healthy" from before it.

**A killed restore to an instant** left its clone. The clone is now a temporary table, which needs renewals as a backup's snapshot does. Deleting by the name's prefix was rejected, because a user may have such a table.

**A consumer that was stopped for good** raised `ConsumerLagging` for a day. Forgetting it at SIGTERM was rejected: a backup that is evicted and never restarted gets that signal too, and is what the alert is for. So forgetting is a command.
