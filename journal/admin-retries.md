# Retrying administrative requests

**Decision.** The metastore holds, under each request's id, either what its first attempt addressed or its outcome. A retry on any leader, or a late attempt, therefore changes nothing twice.

## Problem

A leader can die after it has applied a request and before it replies. The caller then repeats the request on a leader that has no memory of it. "Merge this region with the next" would merge twice, and "drop table" could drop a new table of the same name.

## Options

| Option | Outcome |
|---|---|
| Cache results in the leader's memory | Lost in exactly the case that matters |
| Store a state machine per operation | Correct, but each step needs a record and its own cleanup |
| Store what the request meant at its first attempt | Chosen |

## Choice

The first attempt stores the route that the request addressed under `admin/<request id>`; the first writer wins. That turns the request into a goal that can be pursued any number of times: this boundary is absent, this region is not on that server, this table id is gone. It costs one write per request, and the records are deleted after one to two hours of one leader's term. An attempt that outlasts them [is refused](caveats.md#late-administrative-requests).

Creations, alterations, grants, settings and server states instead create `admin/outcome/<request id>` in the same transaction as the change, on the condition that it is absent. A refusal is stored there too: otherwise a late attempt of the first half of "drop if it exists, then create" would drop the new table.

At first they kept the last 16 request ids in the table's record, and settings and server states kept none. That covered the caller's own retries, but not an attempt that a paused server forwards after the request has completed elsewhere. [The promise check](promise-check.md) saw such an attempt lower the TTL of a new table of the same name.

The split keys of 130,000 regions do not fit one metastore value, so they are not stored. The initial region ids are consecutive from a number in the table's record, and a retry, which carries the keys, adds the ids that are missing. A creation that makes no progress for 30 s is dropped.

A drop waits until the owners report the regions closed before it frees the name. Otherwise a server with a stale catalog could acknowledge a write to the old table after its successor exists.

One transaction fences and deletes a server, on the condition that its record is unchanged since the leader found it unused. At first only the start of that task checked the state. In 4 of 333 runs of one simulation seed, a drain overrode the removal, the removal reported the conflict, and the server was deleted anyway. A check of the state in the transaction was not enough: an undrain and a second removal restore the state, and the server can receive copies between them.

## Measurements

60 server processes on a shared machine, empty regions, one run each. Each operation returns when every region has been opened, altered or deleted.

| Regions | Create | Alter | Drop | List |
|---|---|---|---|---|
| 8,000 (16 idle cores) | 0.43 s | 0.53 s | 0.30 s | 0.11 s |
| 130,000 (16 busy cores) | 14.7 s | 16.9 s | 7.0 s | 1.2 s |

With 130,000 regions the leader's resident memory, etcd included, was 600 MiB.
