# The log is one byte stream; segments are only metadata

**Decision.** Stores keep ranges of a log's byte positions, and one metastore key describes its segments. A resend, a tail copy and a repair are therefore the same append. One choice below is superseded: recovery now [copies only the unacknowledged end](recovery-order.md#changes-and-why-each-is-safe) of the tail.

## Problem

A switch to a standby sends unacknowledged records again, recovery copies a tail, and repair copies old ranges. With
segments as stored objects, each of these needs its own rules for identity, length and partial copies, and a shared
journal needs another for moving live records.

## Options

Compared by reasoning; only the second of each pair was built.

- Stores keep segments and record numbers, or **stores keep ranges of an incarnation's byte positions**. The record at a
  position never changes, so a resend, a tail copy, a repair and a compaction are the same idempotent append. Two damaged
  copies complement each other. A seal is a flag in memory, because a restart seals anyway.
- One metastore key per segment, or **one key per log**. Each commit is then a consistent snapshot that closes everything
  acknowledged so far, and recovery decides the whole log in one compare-and-swap. At 8 MiB a segment, a 256 MiB log has 32.
- An index entry per record for replay (2.7 million per server at the cap), or **an index built on demand**. The first
  region to ask loads and indexes 4 MiB; the others hit that chunk for 3 s. The resident index has one extent per MiB of journal.
- Copying only the unacknowledged tail, which needs the writer's progress on every replica, or **copying everything above
  the stored closed position**. That is about 8 MiB at ordinary rates; a bulk load makes it larger, because a writer
  commits at most ten times a second.

`BenchmarkFailover` (256 MiB, 133 regions, 13 stores and 12 readers in one process, warm page cache; local timings on a
shared machine): recovery of a 4 MiB tail took 21 to 66 ms, and replay of all regions 205 to 762 ms, in seven runs.
Directly after a bulk load, recovery took 144 to 377 ms.

## Switching

A fixed 50 ms timeout would switch without end when every disk is slow. Lag is therefore measured from the fastest
replica's reply, must also exceed twice that replica's latency, and doubles its timeout with each detection. When avoiding
all suspects leaves fewer than three machines, the oldest suspicion is dropped, so three machines never switch for lag.

## Mistakes

- Recovery stored only the servers that it had confirmed. With two of three machines down, the tail was listed on one,
  and the simulation then emptied that disk: acknowledged records were unreachable although two machines had them. A
  segment now keeps its earlier servers until three copies are confirmed.
- A failed batch was sent again to all three replicas, so one full disk of three would have filled the others.
- An accepted loss dropped whole segments. It now drops only the ranges that no server has.
- An unacknowledged tail became final with one or two copies; see [undecided-tail.md](undecided-tail.md).
- A starting store synced each file and then read it. After a failed `fdatasync`, Linux keeps the pages cached and clean, so
  that sync succeeds and the read returns records that are not on the disk. The store now evicts the file first, and so
  reads its whole journal from the disk at each start. Direct I/O would do the same, but not on every file system. The
  in-memory disk had kept such pages dirty, which hid the fault. It was not reproduced on a real device.

## Can the tests fail?

Each rule was removed in turn. The last column counts the failures among the simulation's 60 default seeds.

| Removed | Caught by a scenario test | Seeds |
| --- | --- | --- |
| the third replica's acknowledgment | yes | 2 |
| the journal's sync | yes | 53 |
| the directory sync of a new file | yes | 16 |
| the seal | yes | 25 |
| the process id of a witness | yes | 2 |
| the tail copy | yes | 2 |
| the condition that the writer is live | yes | 0 |
| registration before a segment's use | no | 53 |
| keeping a segment registered while it has pending records | yes | 1 |

The last two passed every test at first. Each acknowledgment in the tests now checks that the stored state covers it.
Seeds 0 to 3,999 passed before that check was added, and 4,000 to 5,199 after:
`go test ./internal/wal -run Simulation -first-seed 4000 -seed-count 1200`.
