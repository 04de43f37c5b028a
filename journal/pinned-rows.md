# Reading a row above one reply atomically

**Decision.** A client pins a row, and the server keeps that view of the region for the gets that read the row's parts. Export collects the parts in a spool, and starts the row again if the pin ends. A backup no longer needs this, since it [copies files](backups.md).

## Problem

A reply holds at most 56 MiB of a row. Backup read a larger row with several gets, each at its own read point, so a write between them tore the row.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Read the row until two passes agree | Never ends for a row under steady writes |
| Report each get's read point, and retry on a change | Any write to the region changes it |
| Let the client name a read point | A flush or a compaction discards the older state unless something pins it |
| Raise the limit | Moves the problem, and the reply's memory with it |
| Pin a view | Chosen. A view already gives one read point and keeps its sources alive |

A pin holds memtables and files that the region may have replaced. A server therefore keeps at most 8, each for 10 idle seconds and 10 minutes in all. A pin never delays a move: each get checks the lease and the epoch. The server chooses the id, so that a delayed duplicate of the request cannot replace the view under a reader.
