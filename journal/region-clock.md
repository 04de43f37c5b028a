# The read point is a logged timestamp

**Decision.** The TTL clock is the timestamp of the last durable record, unless that record holds expiry; see [cluster time](cluster-time.md).

## Problem

A cell that a reader has seen expire must never come back. With expiry by the server's wall clock it does: after a clock
step, or when the region moves to a server whose clock is behind. Saving a mark only at flush time leaves the same hole
between the last flush and a crash.

## Options

These were compared by reasoning; none but the last was built.

| Option | Why not |
| --- | --- |
| Wall clock, kept monotonic in memory | Lost in a crash. |
| Log a ceiling two seconds ahead, and read at min(wall clock, ceiling) | Needs the same periodic record, an atomic maximum on every read, and a new owner must start at the ceiling, which expires cells early. |
| Log the clock only when a read needs it | The first read after an idle hour would either wait for three syncs or show expired cells. |
| Expire by the timestamp of the last durable record | Chosen. |

## Choice

Each record has a strictly higher timestamp than the one before it, so that timestamp also orders the memtable's
versions. The read point and the TTL clock are then one atomic integer. The first sketch had a sequence number and a
clock side by side; a reader that loads them one after the other can combine old rows with a new clock and miss a row
that was present at every moment.

A non-empty region with a TTL logs an empty record twice a second unless a write has done so. The records of all the
regions of a server are appended together, so an idle server with TTL tables pays about two log syncs a second, and one
without pays nothing. The cost is that expiry is up to a second late and stops while the log refuses writes.
