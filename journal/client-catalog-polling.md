# When a client's catalog poll returns

**Decision.** An active client keeps one [standing poll](#the-standing-poll) on a random server. It returns when a server has departed and every route names a live incarnation again. It [moves to the first other server that answers](#a-silent-rack) if its own does not. Planned moves arrive [in bulk in a redirect](#planned-moves).

## Problem

A dead server leaves 4,000 clients with about 133 wrong routes each. The budget is two catalog requests per client, and a waiting read should resume within milliseconds of the reassignment. A failover is several catalog versions: the fence, then batches of assignments. Unrelated moves and splits are published in between.

## Options

The first three were rejected by counting requests; they were not built.

| poll returns on | requests per client and failover | problem |
| --- | --- | --- |
| any new version | 1 for the fence, 1 per batch, 1 per unrelated change | over the budget even in a quiet cluster |
| a change of the routes that the client waits for | 1 per batch | requests that stall later wait for other routes, so the poll must be replaced |
| a change of the routes of servers that the client suspects | 1 per suspected server | 20 dead servers, or a slow cluster, restart the poll again and again; answers differ per client |
| **a departure since the client's version, once every route names a live incarnation** | 1 | see below |

The chosen request holds only versions. All clients wait for the same event, so a server checks the condition and encodes the delta once per snapshot. With 400 concurrent gets, one unrelated move, a fence and two batches, the test counts one poll after a kill and one after a pause.

One run with real processes (6 servers, 800 regions, 400 clients, a tenth of the rates of `herd.json`, on a shared and heavily loaded machine) counted 412 catalog requests after a kill, 403 after a pause and 400 after a cold start of all clients.

Costs that were accepted:

- The first batch waits for the last one, for at most 200 ms. Without that bound one region that awaits a lost machine would hold back the rest.
- A client that missed an earlier departure gets an immediate answer and polls again. That is the second request of the budget.
- A server that is unreachable for one client only causes no departure. Waiting requests therefore redial once a second, and a poll ends after 4 s with whatever changed.

## Which server holds the poll

In 2 of 4 isolations of a server, reads waited up to 3.3 s and writes 4.3 s. Writes stall on every server that has a log replica on the isolated one, so most servers were suspects, and a poll that had chosen a suspect stayed there until its connection timed out. A server that clients can reach but the coordinators cannot would likewise hold a poll for 4 s.

| option | result |
| --- | --- |
| Cancel the poll when a request to its server stalls | The first design. It misses a server to which the client sends nothing else. |
| Poll two servers | Not built: it spends the whole budget, and both can be silent. |
| **Probe the server before the poll and every 400 ms during it** | Chosen. A server without a lease refuses the probe. Three isolations (shared machine): longest read 0.82, 0.76 and 0.74 s, longest write 1.58, 1.54 and 1.46 s. |

A probe is an empty frame that reads no catalog, and is not counted as a catalog request. Each waiting client sends 2.5 a second. Its timeout grows with each attempt, so that an overloaded cluster does not make polls move in a loop.

## The standing poll

Until 0.2.0 a poll began after 200 ms of silence. With a failover of 400 ms that is too late twice: a client whose first request to a silent server follows the failover still waits 200 ms, and so does a request that was sent just before it.

| Option | Result |
| --- | --- |
| A silence timeout of 20 ms | Not built. Every client would still have one slow read, and a slow cluster would be polled all the time. |
| A failover version in each reply | Not built. It changes the hot path of a released protocol, and an idle connection carries nothing. |
| Standing polls on two servers | Not built. Renewing both spends the whole budget. A [watch](constant-time-takeover.md) came later. |
| **One standing poll of a minute** | Chosen. It costs an active client one request a minute, and a server one goroutine per poll. |

- The answer makes the client disconnect from the failed server, which reroutes the requests in flight.
- The server that holds the poll cannot announce its own failure. A request to it counts as stalled after 20 ms, and a probe that is as late moves the poll. That timeout is at least four round trips, and doubles with each move.
- The first poll is due 3 to 6 s after `Open`, so a cold start and a one-shot command send none.
- A stall of 4 s replaces the standing poll with one of 4 s. A client that alone is cut from a server therefore learns of a move after 8 s instead of 4.
- At first the return of a fenced server also ended the poll, and a pause with a resume cost 2.2 requests a client. It is now 1.2.

Every active client now applies the answer at the same instant, not only those that were waiting. Three generators with 4,000 clients at `kobalt-tenth`'s rates counted 4,672 requests after a kill and 5,037 after a pause. Their send lag had a p99 of 72 ms, and the longest reads took 408 and 935 ms (one run, loaded machine). See [herd.md](herd.md#the-kill).

## A silent rack

In 0.3.0, with 8 of 24 servers silent, every region had a new owner within 2 s and reads still took 2.7 to 6 s. A third of the polls were on the rack. Such a client noticed that only 200 ms into a request to another server, probed for 400 ms more, and then tried one server after another with timeouts that doubled to 5 s. The servers had the same fault: one whose coordinator was in the rack polled a second one only after 400 ms.

- **Every request stalls after four round trips**, between 20 and 200 ms. A stall costs a probe of the poll's server, at most ten a second, and no catalog request.
- **A selection probes three more servers in each round**, and the first answer wins. Probes of earlier rounds stay valid, so a slow cluster needs no longer timeout. The poll's own server has a head start, which doubles with each move of that poll. That bounds the polls of a cluster that is slow at random.
- **A server refuses probes while its lease has lapsed.** Contact with the coordinators alone shows a cut only after 1.5 s: in the test, the last client of a cut-off server was 1.3 s behind the first.
- **A server polls a majority of the coordinators at once** ([one client](peers-and-retries.md)). Any majority that commits a change includes one of them.
- **No relay is sought to a fenced server.** One that has a path registers again. Fenced servers remain candidate relays, because a node with a stale catalog may have no other.

Twelve servers in three racks, 240 regions, 400 clients and 8,200 operations a second, all on one virtual machine with eight cores. One rack and its coordinator are stopped for 5.5 s. Each row removes one change; three runs each, alternating. The host's speed varied by a factor of 1.5.

| Code | Longest read, ms | Catalog requests |
| --- | --- | --- |
| All changes | 142, 219, 301 | 525 to 538 |
| The client's poll of 0.3.0 | 641, 724, 643 | 530 to 549 |
| A second coordinator only after 400 ms | 499, 517, 482 | 521 to 533 |
| With searches for fenced servers | 212, 189, 256 | 537 to 604 |

The searches begin after 2.5 s and so cannot lengthen the outage. Their effect on other reads was below this machine's noise, and the runs had no TLS, under which each candidate costs two handshakes.

| Not built | Reason |
| --- | --- |
| Heartbeats from the poll's server | 80,000 messages a second for 4,000 clients, to notice silence in 50 ms. |
| Moving the poll whenever another server answers first, without a growing head start | Under overload half of the selections would move it, and a server keeps each abandoned poll for a minute. |

[Later changes](client-cost.md#late-replies) made probes rarer while a stall lasts, and moves rarer under overload.

A client's first load still waits 1 s for each silent seed. A shorter timeout would add full TLS handshakes to a [cold start](cold-start.md).

## Planned moves

After a drain, 17 to 37% of the operations were redirected for a minute. A move ends no standing poll, and a redirect carried one route. So each client paid one redirect for each moved region until its poll expired: 100 for 100 regions in the test.

| Option | Result |
| --- | --- |
| End the poll after moves | Not built. All clients would answer at once, again and again during a paced drain. Holding it for seconds leaves most redirects of a fast one. |
| Fetch the changes after a redirect | Not built. A server's return within seconds of its failure would exceed two catalog requests a client. |
| **The redirect carries the changes** | Chosen: 1 redirect for 100 moved regions, and at most 16 for 2,000. |

A request already named the version of its route. It now names the catalog version that the client has, which needs no new field and delays nothing: the former owner's catalog has the move, which is newer. Above 512 changed routes the redirect has those near the key. A client of 0.3.0 names an older version, and gets more routes than it lacks. In a batch only the first redirect has them.

## Applying the answer

A dead server's 133 routes touch every chunk of a client's range map, which was rebuilt boundary by boundary. A failover changes no bounds, so such a chunk now shares its keys and copies only its values: 168 to 198 µs instead of 740 to 872 µs (`BenchmarkFailoverUpdate`, three alternating runs, shared machine). That matters where one process simulates 150 clients that all get their answer at once.

One run of a quarter of `herd.json` (15 servers, 1,000 clients, 7 generators with one thread each, 16 cores of a shared machine) had no failed request:

| fault | catalog requests | longest read, ms | unaffected read p99, ms |
| --- | --- | --- | --- |
| kill | 1,000 | 965 | 40 |
| pause | 978 | 1,582 | 10.6 |
| cold start of all clients | 1,000 | 245 | 148 |

The generators' send lag over the run had a p99 of 37 ms, so most of that tail is theirs.

## A cluster that is created again

Table ids and catalog versions are etcd revisions, so a new cluster at the same addresses reuses them, and an old client could write to another table. Every request now carries the cluster id, at a cost of up to 10 bytes. Random table ids would have stopped the write too, but would have left the client waiting for versions that the new cluster has not reached.

## Counting rerouted scans

The first plan counted redirects in mid-scan. That misses every split and most merges: requests name a key and not a region, so the same server answers without a redirect. Instead a page reports the version and cause of the route that served it, and a scan counts when that version is newer than the catalog at its first page.
