# A takeover in one small transaction

**Decision.** The leader plans while it seals, and announces the plan to the successors. One transaction then stores the final log and an *activation*, a single record with each region's successor and epoch. Routes and manifests are rewritten later, by the flush that each inherited region needs anyway. A client keeps a *watch* on a second server, which reports the failure of the one that holds its poll.

## Problem

In 0.5.0 a crash made half of the slow reads of the main job. The longest read took 31 to 37 ms on `kobalt-tenth.json`, 138 to 335 ms on `national-slice.json`, and 15 s with 8,000 regions a server.

## The timeline

A temporary build recorded the start and the end of about 50 functions in every process. These are single runs of `kobalt-tenth.json` with three readings per meter, on 32 cores that other work shared, in ms after the supervisor noticed the death.

| Step | Before | With 1ba8b669 and 25f55e42 |
| --- | --- | --- |
| The fence is in the leader's mirror | 5.7 | 4.0 |
| The seals have answered | 5.3 | 5.2 |
| The tail has three copies | 18.1 | 9.4 |
| The log is final | 21.4 | With the routes |
| The plan is made, and its owners have replied | 24.3 | Before the copy ends |
| The routes are committed | 39.4 | 19.6 |
| The standbys are promoted | 30.5 to 42.3, after two metastore reads | 16.4 to 19.9, after none |
| The servers have the routes | 37 to 47 | 20.7 to 23.4 |
| The last region is open | 51.3, after a third read | 24.8 |
| The clients have the routes: median; last | 45; 88 | 26; 32 |
| Longest read | 52 | 31 |

The copy's code did not change, so 9 ms of the difference are noise. Flushes begin only after 3 to 5 s, and are not on this path. The first reads waited at most 1.1 ms for their regions; the caches were warm in so small a table.

A trace of `national-slice.json` at 55% of its rates, with 25f55e42, had the same steps, but each call to a loaded server took 5 to 20 ms. The seals answered at 22 ms, the tail was copied at 36, the routes committed at 49, the last region opened at 75, and the last client had its routes at 115. The promotions took 25 ms, with one log read for each region. That machine was overloaded (calm p99 15 ms).

## Changes

| Change | Commit | By itself |
| --- | --- | --- |
| A client copies its map of tables once for each poll. | 8861be45 | See the table below. |
| A server adds opened regions to its index in batches, and reads a short end of the log once for all of them. | 8861be45, 25f55e42 | With the next row, 15.2 s became 7.6 at 8,000 regions. |
| The plan overlaps the seals, and the final log commits with the routes. | 25f55e42 | On six busy cores, the last region opened after 51 to 74 ms, against 71 to 78 (three runs each). |
| The watch | 1ba8b669 | In the same runs, the last client had its routes after 79, 81 and 144 ms, against 111 to 179. In simulated time, a read after the failover takes under 5 ms, where the test allowed 35. |
| Every reassignment is announced, and three of its transactions run at a time. | 3d4db47d | 7.6 s became 2.4. Reads of manifests and 20 concurrent transactions had exceeded etcd's timeout of 2 s, and were repeated. |
| The activation | 885d1dd3 | 2.4 s became 0.62. At 133 regions, see below. |
| A seal raises the server's processor count, which the announcement did before. | 25f55e42 | Not measured. |

Four servers on one core each, with three coordinators on a fifth, on a busy machine. Longest get after a kill, one run each:

| | Before | After |
| --- | --- | --- |
| 1,000 regions a server, in one table | 580 ms | 86 ms |
| The same in 1,000 tables | 3,228 ms | 154 ms |
| 8,000 regions a server | 15,216 ms | 618 ms |

A poll still lists every table of its client, so 1,000 tables are not as fast as one. After a kill of all nodes with 8,000 regions a server, `cluster up` returned after 12.5 s on six cores, which misses the target of 10 s. Those recoveries wait for restarted servers, so they use no activation, and took 3.7 s.

On the idle 32-core machine, `national-slice.json --tls` had a longest read of 109 to 155 ms in six runs with 25f55e42, against 241 to 348 before. Those runs include other changes, and precede the activation. The survivors' own reads were still slow in that second.

## One ordinary transaction, or an activation

Both were built. 25f55e42 commits the final log together with each region's route and manifest, and 885d1dd3 replaces that. On three etcd members on loopback:

| Regions in the transaction | Median, ms | CPU of the three members, ms |
| --- | --- | --- |
| 1, which is about an activation | 1.6 | 4.3 |
| 133 | 5.4 | 20 |
| 400 | 13.5 | 46 |

I first meant to keep the simpler design, because the promotion, which that transaction hides, takes about as long. On six busy cores their longest reads did not differ: 60 to 133 ms against 73 to 110, and 75 to 123 before both. But the transaction grows with regions and manifests, and only the activation brought 8,000 regions under a second.

## Why it is safe

| Hazard | Rule |
| --- | --- |
| The old owner still has a lease. | The activation waits for a surrender or the coordinators' confirmation. It commits against the revision of the log whose segments were sealed. |
| A late activation undoes a move. | An entry applies only to the epoch before its own. |
| A deposed leader reassigns an activated region, whose manifest has kept its revision. | Its transaction requires the activation's revision too. I had not foreseen this one. |
| A successor dies before its first commit. | `applyActivations` adds each owner's log, through any chain of failures. The mirror and `GetRegions` are the only readers, and both call it. |
| An activation is deleted between two reads. | `GetRegions` reads it in one transaction with the regions. |
| The rewrite ends every client's poll again. | The stored route keeps the activation's version. |
| A successor has promoted on a log state that was never stored. | Only a route with the announced move id proves that state. So does a [later announcement](overlapping-failures.md#a-slow-successor) that names the stored activation. Otherwise the successor reads the manifest and the log's end, and keeps the region only if both match. |
| A successor is cut off. | Only those that have answered in this recovery are named. |

The mutants of these rules begin with `takeover`. The simulation runs the same code at cluster version 4. Of 1,056 seeds from 108000 and 109000 on, at 60cc4707, 108279 and 108310 failed. In both, a flush waited 30 s for a full disk before any takeover, as in [H104](bug-H104-full-rack-refuses-writes.md).

## Not built

| Option | Why |
| --- | --- |
| Store the succession ahead of time | The plan takes about 1 ms for 133 regions, beside the seals. A stored one would change with every move, and could not name only the successors that answer. |
| Routes that name a successor, and hedged reads | A hedge needs a timeout that is short at a crash and silent under load, and a queue on the successor. The watch needs neither. A held hedge would save one resend, but its reply would wait behind the same burst of poll replies. |
| Two standing polls | Renewing both spends the budget of two catalog requests. A watch reads no route. It costs one more small request for each poll, and one more waiting goroutine. |
| The supervisor closes the dead process's sockets | It needs a copy of every descriptor, and does nothing for a silent machine. |
| Activations after the first attempt | They would shorten a cold start, and need a rule for a second activation of one incarnation. |

## What went wrong

- The plan was awaited through a `sync.Once`, whose mutex stops simulated time. 23 of 200 seeds hung.
- An announcement can arrive before the fences of a lost rack. A promotion then asked a silent server for the log, and waited 300 ms in 13 of 42 runs of one test. A read now also ends at that server's fence (92d6a8ba).

## What remains

A paused server had a longest read of 115 and 116 ms, against 135 and 165 before, on six busy cores at 15% of the rates of `kobalt-tenth.json`. The target is 100.

The chain is now a read of the log's state, the seal, the read and the synced copy of the tail, one synced transaction, the catalog's delivery, and the resend. A client then spends about 75 µs on the reply, so a generator with 133 clients on one thread adds up to 10 ms. In the next 250 ms, each client renews its poll and its watch.
