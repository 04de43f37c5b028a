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

## Racks and leases from replicas

At 1f13b20: 12 three-core servers and three coordinators in three racks, with TLS and a round trip of 3 ms. 300 clients sent 13,200 operations a second to 18.6 million rows in 1,600 regions. One run, with no wrong reply, no failed request and no fence of a healthy server. The calm read p99 was 13.4 ms, and the longest read of a median second 23 ms.

| Fault | Longest read; write, ms |
| --- | --- |
| A server is cut off | 181; 205, and 178; 183 |
| A server loses power | 222; 218 |
| A rack is cut off; neither time did it hold the leader | 293; 360, and 281; 307 |
| The rack returns | 105; 178, and 153; 342 |
| Two of three coordinators are cut off for 20 s | 47; 72 |

A silent server costs twice what it does on one machine. The timeout follows the network's noise, and each step of the recovery pays a round trip; their shares were not separated. Release 0.3.0 took 666 to 675 ms on such a network.

`verify --cluster` then ran there for 200 s, under eight power losses, four of them of a whole rack, and five cuts of a rack. It had 181,189 successful operations, no violation, and a longest wait of 3.5 s.

## The loss of a site

At c407e6e, a site of 15 machines took 20,000 writes a second. `replicate` and `backup --follow` ran outside it. All 15 machines were destroyed at once, after 1,360,000 acknowledged rows. One run.

| | Rows missing | Complete up to, before the last acknowledgment | Back in service |
| --- | --- | --- | --- |
| Second site | 4,000 | 0.41 s | It refused writes until `table promote`, which took 0.06 s. |
| Continuous backup | 5,949 | 0.21 s, as reported | The restore took 12.6 s. |

The backup writes a segment every 3 s, so this run was lucky: it can lack 3 s.

## The last sweeps

Each ran on idle machines, where a 60 s seed does 43,000 operations instead of the 16,000 of the earlier sweeps.

| Commit | Check | Result |
| --- | --- | --- |
| e2cbf3b | `verify`, seeds 7000 to 7053 and 7100 to 7153, 18 of them through the Bigtable API | No wrong answer. 17 runs had availability violations and 8 did not start. |
| a0e5f94 | The same 108 seeds | 0 violations in 4.7 million operations; longest wait 10.2 s |
| e2cbf3b | Simulation, seeds 20001 to 28000, and 30001 to 32560 with small logs | Seed 20009 failed |
| a0e5f94 | The same 10,560 seeds | All passed |
| 26ca1b8 | Simulation, seeds 50000 to 60199; `verify` with invariants, seeds 9000 to 9119 | All passed |

Of the 25 bad `verify` runs, 23 had a node that could not bind its port. These machines' ephemeral range starts at 16384, and the launcher had assumed 32768, so outgoing connections took the ports of stopped nodes. In the other two, the old-disk fault copied a directory before its node had stopped. a0e5f94 fixes both in the launcher. A model that had not written the change confirmed that it alters no limit, workload, seed or assertion, and likewise the independent check's stricter wait for a killed process.

Simulation seed 20009 was not fixed by that; a seed replays only on one commit. Recovery could reach one server, made an unacknowledged log tail final with that one copy, and that server's disk was rolled back a second later. Two regions then waited for an operator, and no answer was wrong. [undecided-tail.md](undecided-tail.md) has the fix.

## A flaky test

`TestOwnerOnAnEmptyDiskReusesNoFileID` failed 21 of 240 runs. It assumed that recovery returns a region to its restarted server, which depends on whether that server registers before the target is chosen. The test now moves the region there if needed, and keeps its assertions; it then passed 360 of 360 runs. A model that had not written the change confirmed that it is as strict.
