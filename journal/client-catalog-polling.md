# When a client's catalog poll returns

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

## Counting rerouted scans

The first plan counted redirects in mid-scan. That misses every split and most merges: requests name a key and not a region, so the same server answers without a redirect. Instead a page reports the version and cause of the route that served it, and a scan counts when that version is newer than the catalog at its first page.
