# Refusing writes that a server timestamp would hide

**Decision.** A region refuses a Bigtable write whose timestamp is current, if the column's newest version is later and may have a server timestamp. It replaces the check of one millisecond from [L35](bug-L35-rounding-hides-write.md).

## The problem

Google's clients date writes by their own clocks. After a native put, an increment or a server timestamp, a clock that is 50 ms behind made 120 of 120 writes invisible ([L2015](bug-L2015-slow-clock-hides-write.md)). A region whose clock is ahead did the same to correct clocks ([L2016](bug-L2016-future-region-clock-hides-write.md)). Between two client timestamps, the higher must still win, as in Bigtable. But no stored cell shows who has dated it.

## The two questions

| Question | Answer |
| --- | --- |
| Is the timestamp current? | It is at most 10 s behind cluster time, or behind the gateway's clock at the call's arrival. The second covers an application machine that is minutes behind, and a write that waits for a failover. |
| Has a client dated the version? | Yes, if it is above the region's bound of server timestamps, or in the server's cache of 114,688 hashes of such cells. Otherwise the write is refused. |

The bound is in the manifest, and a flag in each log record restores it at a replay. So a region with only client timestamps refuses nothing and reads nothing, also after a move, split, merge or failover. Release 0.6.0 ignores both, and a manifest that it has flushed or [merged](bug-L2500-merge-by-earlier-release-drops-bound.md) falls back to the region's clock. No cluster version is needed.

## A wrong guess: exempting pending versions

A version that is not visible yet was not acknowledged before the call, so the first design let the write "precede" it. But the write still applies after it, and four cases showed that: [a pending increment](bug-L2388-pending-increment-hides-write.md) has read the row, [the write's own condition](bug-L2480-conditional-write-is-hidden.md) has read the version, [its other cells](bug-L2481-half-of-mutation-is-hidden.md) follow the version's deletions, and [a batch](bug-L2485-later-entry-is-hidden.md) promises its order. The exemption is gone.

## Rejected, by reasoning

- **Raising the write above the version.** It changes a timestamp that the caller may have chosen, and with one version destroys the newer value.
- **A mark on each stored cell.** It is exact, but changes the memtable, the row and columnar blocks and the cluster version.
- **A cache of the server's cells instead.** Every native write would pay, and an eviction would lose a write instead of refusing one.
- **The bound alone.** One counter in a region would make racing clients of any other column fail.
- **A tolerance of some milliseconds, or accepting the same millisecond,** as 0.6.0 did. A clock that is behind by about the time between two writes then still loses the second.
- **The age of the call,** to accept every version that followed its arrival at the gateway. A cookie's first attempt may have reached another gateway, and the time between the caller's clock and the gateway stays unknown.

## Costs

Google's Go client set one cell to `bigtable.Now()` in a loop for 6 s, while a native client wrote the same row. All clocks were right, and all processes shared three cores of a busy machine. Each figure is of one run; 0.6.0 refused none. They were measured with the exemption of pending versions, so the first two are now lower bounds. Without it, a write that started together with a server-dated one of its column was refused in 419 of 1,101 races.

| Native writes | Bigtable writers | Refused |
| --- | --- | --- |
| 59 to the same column | 1 | 4 of 2,721 |
| 494 to the same column | 1 | 55 of 2,596 |
| 398 to another column | 8 | 0 of 9,546 |

The engine's time for a row of eight cells, in three alternating runs on one core of that machine, in µs:

| Timestamps | 0.6.0 | Now |
| --- | --- | --- |
| The server's | 2.6, 2.5, 3.3 | 2.7, 2.6, 2.9 |
| Current ones of a client, which enter the cache | 2.8, 2.8, 3.5 | 3.8, 4.6, 4.7 |

The read of the columns, which only a write below the bound needs, was not timed.

- A program with correct clocks that writes one column concurrently with both kinds of timestamp now gets some refusals. The manual of 0.6.0 advised against that. [B52](bug-B52-move-fails-rounded-write.md) therefore has no fix.
- A deliberate timestamp of the last 10 s below a server timestamp is refused.
- In a region with both kinds, a lower client timestamp is refused if the higher one has left the cache, or is known only to a previous owner.
- A caller on another machine than its gateway, with a clock over 10 s behind, looks like one that writes history.
