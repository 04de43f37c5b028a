# Full disks and lost blocks

**Decision.** A disk's state (normal, high, full) is in its server's record. Owners refuse all writes but deletions when fewer than three machines have space. Each receiver of a chunk enforces a floor by the file's purpose. Logs and regions are sized by the disk, so that both fit its reserve.

## Problem

Nothing read the free space. With all disks at zero, a deletion could not be logged, and `status` blamed missing servers. A failed flush left its output until the collector's next pass, and its retries refilled the disk: servers stayed impaired for 6 minutes after half a table was deleted.

## Options

| Question | Option | Assessment |
| --- | --- | --- |
| What is the reserve? | A ballast file | Not built. It alone would survive another program filling the disk, but every copy of a data directory would carry it. |
| | A share of the disk | 5% of a workstation's disk refuses writes with 50 GB free. |
| | A fifth, at most 2 GiB plus a thousandth (until 0.5.0) | It must hold the unflushed logs and one region per owner. On a small disk each is therefore limited to 1/64 of it. With regions of 8 GiB, a full disk of 128 GiB refused a compaction after 1.4 of 2 GiB. |
| | The same, with twice the largest region in place of 2 GiB (chosen) | Nothing changes up to 64 GiB, and a disk of 1 TB keeps 1.8%. Compactions get two thirds, which is one such region at a time. |
| | Keep 2 GiB, and rewrite one window at a time | Not built. A change of `max_versions` must merge the versions of all windows under the previous limit. |
| Who refuses? | An owner with a full disk | One full disk would stop its regions, although their files can go elsewhere. |
| | An owner whose next replica set has a full disk (24ddb5f) | With one of four disks full, a briefly suspected peer would turn into a refusal. |
| | Every owner, from the count of machines (3a8209b, chosen) | One value per server, and no state per region. |

## What the tests found

Four in-memory disks of 64 MiB, filled at 1% a second:

- The first refusal came at 30% of the capacity. Each split rewrites its children, and their inputs stayed for up to 15 s, because the collector chose its interval before the state changed. It now checks every second.
- Splits stopped as the disks filled: each change of a state counted as a change of membership, and paused the balancer.
- With an eighth of the reserve as the floor of compactions, a flush met `ENOSPC` once. A new sample had erased the charge for the chunks in flight, and an eighth is less than the logs. It is now a third.

Four real servers on tmpfs, random 16 KiB values, one run each at that earlier floor, before the limit below:

| Disks | Offered | First refusal | Accepted in all | After `delete-range` of half, writes resumed in |
| --- | --- | --- | --- | --- |
| 256 MiB | 10 MiB/s | 106 MiB | 197 MiB | 3 s |
| 512 MiB | 100 MiB/s | 179 MiB | 387 MiB | 11 s |

At such rates a region outgrows its splits. Its children free no shared file until all are rewritten, which needs as much space again. So a region that is larger than the free space now makes its writers wait.

## Lost blocks

A compaction that met a block without an intact copy chose the same inputs for ever. Dropping the block's rows would be a silent wrong answer, and could uncover older versions. The file stays instead, and only newer files are compacted. The mark is in memory: a new owner finds the block again at its first attempt.

Three copies with damage in different blocks could not repair each other, since a copy is replaced whole. A read takes each block from any copy, so the owner now rewrites such a file.

## Small ingestions

Each adds a file and stores the whole manifest, and a loop of them pauses the region so often that compactions hardly start. One region reached 2,599 files. An ingestion is now refused as overloaded at 80.
