# Faults on separate machines

**Result.** No run with power losses, partitions or destroyed machines had a wrong answer or a lost write. These machines cannot show that a direct write is flushed, so that is [counted separately](asynchronous-journal.md#durability).

Killing a process keeps its page cache, so only a power loss tests that syncs are in the right places. These runs used separate virtual machines whose power loss drops unsynced writes. All used TLS.

| Commit | Load | Faults | Result |
| --- | --- | --- | --- |
| 42be8e9 | `bench`, `backlog.json` at 30% | Power loss on all 6 servers and 3 coordinators; one server cut off | 0 wrong, 0 failed; the final scan of 8.9 million rows was right |
| 5b48b02 | `verify --cluster`, 170 s, 130,543 operations | Power loss on one server, on three within 1 s, and on all machines; a partition of one coordinator and two servers; a one-way cut; a disk limited to 10 operations a second; a clock step of -90 s; a destroyed machine | 0 violations; longest wait 8.3 s |
| e2cbf3b | `verify --cluster`, 125 s, 88,970 operations, five coordinators | Power loss on one server, on three at once, and on all machines; a partition of two coordinators and two servers; a destroyed machine | 0 violations; longest wait 7.7 s |
| 3071057 | `verify --cluster`, 130 s, 87,215 operations, six servers, five coordinators | Power loss on one server, on three within 1 s, and on all machines; a partition of two coordinators and two servers; a one-way cut; a destroyed machine | 0 violations; longest wait 7.1 s |
| 383043b | The same with another seed, 89,514 operations | The same | 0 violations; longest wait 8.0 s |

With the [direct journal](asynchronous-journal.md#durability), at 22e6c48, on six servers and three coordinators without TLS; one run each:

| Load | Power loss on | Result |
| --- | --- | --- |
| `verify --cluster`, 88 s, 78,217 operations | One server; three, twice; all servers; all machines | 0 violations; longest wait 5.7 s |
| `bench`, 8,000 writes a second for 25 s | All servers | 0 wrong, 0 failed; the final scan of 735,812 rows was right |

These machines keep a completed direct write even if it was not flushed. The runs therefore test the file metadata and the recovery, but not the flush.

## The last sweeps

Each ran on idle machines, where a 60 s seed does 43,000 operations instead of the 16,000 of the earlier sweeps.

| Commit | Check | Result |
| --- | --- | --- |
| e2cbf3b | `verify`, seeds 7000 to 7053 and 7100 to 7153, 18 of them through the Bigtable API | No wrong answer. 17 runs had availability violations and 8 did not start. |
| a0e5f94 | The same 108 seeds | 0 violations in 4.7 million operations; longest wait 10.2 s |
| e2cbf3b | Simulation, seeds 20001 to 28000, and 30001 to 32560 with small logs | Seed 20009 failed |
| a0e5f94 | The same 10,560 seeds | All passed |

Of the 25 bad `verify` runs, 23 had a node that could not bind its port. These machines' ephemeral range starts at 16384, and the launcher had assumed 32768, so outgoing connections took the ports of stopped nodes. In the other two, the old-disk fault copied a directory before its node had stopped. a0e5f94 fixes both in the launcher. A model that had not written the change confirmed that it alters no limit, workload, seed or assertion, and likewise the independent check's stricter wait for a killed process.

Simulation seed 20009 was not fixed by that; a seed replays only on one commit. Recovery could reach one server, made an unacknowledged log tail final with that one copy, and that server's disk was rolled back a second later. Two regions then waited for an operator, and no answer was wrong. [undecided-tail.md](undecided-tail.md) has the fix.

## A flaky test

`TestOwnerOnAnEmptyDiskReusesNoFileID` failed 21 of 240 runs. It assumed that recovery returns a region to its restarted server, which depends on whether that server registers before the target is chosen. The test now moves the region there if needed, and keeps its assertions; it then passed 360 of 360 runs. A model that had not written the change confirmed that it is as strict.
