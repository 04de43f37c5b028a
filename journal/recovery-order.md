# The order of recovery

**Decision.** One task per incarnation, started whenever the stored state shows a suspected or fenced incarnation that has not expired or still owns regions. Three etcd writes are serial: the fence, the final log and the routes.

```
fence ─────┬─ confirm the expiry ───────────────────┬─ routes ─ catalog ─ standing polls
seal, copy ┴─ final log ─ plan ─ successors promote ┘
```

The seal and the copy overlap the fence only for a process that is known to have stopped.

## Problem

In 0.2.0 a lease wait of 0.9 s hid every other step. With [surrendered leases](../docs/failure-detection.md) and standbys, the steps are the outage: four serial etcd writes, a tail copy of 12 to 115 ms, a pause of 300 µs per server after each catalog delta, and a client's 200 ms of silence before it polled. The goal was 40 ms from the suspicion to the first answer. The coordinator that does the work can itself die at any point.

## Changes, and why each is safe

**Only the unacknowledged end of the tail is copied.** Records below the highest acknowledged position in the seals' answers have had three copies, exactly like a segment that the writer closed. Recovery closes them in place if two live machines report them intact, and lists the silent replicas too. The rest still gets three copies before the log is final, and the rule for the log's end is unchanged. Cases examined:

- *The owner's disk lagged, so two peers have a record that never had three copies.* Two holders do not suffice; the record must also be below the acknowledged position.
- *A peer died with the owner.* One holder remains, so the whole tail is copied.
- *The writer switched segments within the tail.* The range is split wherever its holders change.
- *An operator wipes the holders one by one, waiting for a healthy status each time.* This was a real gap, also for closed segments: a dead log counted as replicated until its first repair, 15 s later. It now counts as under-replicated until it is repaired or flushed.

The cost is that these records have two live copies, and one on the dead machine, until the successors flush. A tail of at most 16 KiB is still copied whole, which takes no longer.

**A stopped process's log is sealed and copied during its fence.** The fence had to come first so that the writer could register no segment that recovery does not seal. Now the final swap is conditional on the revision that was read, and on the fence. If it commits, the state that recovery used was the state at the fence. A seal or copy at any earlier time only stops acknowledgments or adds copies. If a delayed commit of the writer intervenes, the swap fails and recovery starts again. A silent server is not sealed early: a leader that had lost its majority would leave it unable to write, with no fence to give it a new log.

**The routes do not wait for the record of the expiry.** Safety rests on the grantors' confirmation, which is final. The record only spares the next leader another one, and is written beside the routes. If the leader dies between them, its successor finds a fenced incarnation without regions and confirms again.

**Nothing waits for a silent machine.** The seal stops waiting once further answers would save no copy. A copy ends with the fence of its target. A server hedges a metastore read to a second coordinator after 50 ms, and a catalog poll after 400 ms; either answer is as valid as the first would have been. Writes are not hedged.

**Deltas of a failover are not batched.** The coordinator now does the pacing, and skips it for a failover or a change of the caller's regions, [but not for a fence](thousand-servers.md#one-delta-per-failure). A server fetches at most eight such deltas without pause, for the restart of a whole cluster. After the routes arrive, no step passes over all routes, and a poll's reply lists only the changed servers.

**Smaller steps.** Extents have a seek point every 64 KiB, because each read of the log's end fetched up to 1 MiB from the disk. The leader keeps its log connections open. A coordinator keeps four processors instead of one, and a successor raises its count at once instead of at the next sample. None of these was measured alone.

**False suspicions.** Three silent servers, and one more every 5 s, are fenced at once. Any further one must stay suspected for another second. A stopped process is exempt. A silent rack therefore takes a second longer.

| Not built | Why |
| --- | --- |
| The final log in the routes' transaction | It saves a write of 1 to 2 ms, but the promotion, which now overlaps the routes' write, would follow it |
| One transaction for the fence and the final log | The fence is already hidden behind the seal and the copy |
| Pushing manifests to the successor | It saves one read of 0.3 to 0.8 ms, and a server would no longer take ownership from etcd alone |

## Results

Ten virtual machines with a 3 ms round trip ran `kobalt-tenth`'s rates on a third of its rows, with 4 to 7 MiB of unflushed log. "Without" is the same commit with the whole tail copied, no overlap with the fence, no standing poll, no probes, and the former processor counts. Three alternating runs each, in ms:

| | Kill, without | Kill, with | Pause, without | Pause, with |
| --- | --- | --- | --- | --- |
| The copy of the tail | 274 to 594 | 6 to 21 | 84 to 111 | 7 to 8 |
| Suspicion to the sealed log | 38 to 41 | 9 to 13 | 32 to 51 | 22 to 34 |
| Suspicion to the committed routes | 337 to 655 | 50 to 59 | 157 to 178 | 56 to 73 |
| Suspicion to the last open region | 412 to 702 | 90 to 105 | 223 to 367 | 105 to 155 |
| Longest read | 468 to 774 | 136 to 173 | 714 to 783 | 666 to 675 |
| Read p99 of other regions | 59 to 77 | 19 to 48 | 75 to 114 | 75 to 170 |

**The 40 ms are missed.** The path has about 15 serial round trips, which is 45 ms on that network, and the slowest successor needs 28 to 68 ms after the last delivery of the routes. The calm read p99 was 14 to 23 ms and the generators' send lag p99 up to 59 ms, so the last row says little. No quiet machine with a fast network was measured. On loopback on an overloaded machine, two kills had longest reads of 89 and 114 ms, and two pauses of 583 and 597 ms.

Two failures at once, in simulated time with a 600 ms election, until a scan and a write of every region have completed (`TestTwoFailuresAtOnceEndWithinTheirBudget`):

| Silent machines | Before the hedged reads, 8 runs a case | After, 40 runs a case |
| --- | --- | --- |
| The leader and a server | 0.62 to 1.39 s | 0.62 to 0.67 s |
| Two servers | 0.42 to 1.2 s | 0.42 to 0.65 s |

The second row's gain is from the client's shorter probe when it chooses a server. I had expected the etcd writes to dominate. With three members on a loaded machine, the minimum and median are 0.3 and 0.8 ms for a read, 1.0 and 1.9 ms for a small write, and 3.2 and 7.6 ms for the routes of 133 regions.

A server's work from the routes' arrival to its reply to a poll takes 0.8 to 1.1 ms at 60 servers, and 2.1 to 3.2 ms at 1,000 (`BenchmarkFailoverOnAServer`, loaded machine). [A crash among 960 real servers](thousand-servers.md#960-servers-on-60-machines) was measured later.

## The plan

The plan is only in memory. It is made again at the expiry, and keeps each earlier choice whose server is still live, so a second failure wastes only the replay on that server. A new leader makes a new plan and loses at most the overlap. Up to 400 regions go in one transaction, so clients see one catalog version per failure.

Options that were considered and not built:

| Option | Why not |
|---|---|
| Store the plan | One more write and record type, to save a replay only when the leader also dies within the same second |
| One task for all dead servers | A log that waits for a machine would block the others. Separate tasks plan under one mutex and count each other's load |
| Assign a region whose files have no live copy | It would serve no read, and would end up on a server that must fetch everything when the holders return |

## Measurements with the lease wait

Real processes on one shared 32-core machine, three coordinators, no client load. The time runs from `kill -9` to the exit of a `regiondb get` for a row of the killed server, three kills each.

| Cluster | Regions on the killed server | Outage |
|---|---|---|
| 60 servers, 8,000 regions, 16 idle cores | 133 | 0.94, 0.84, 0.91 s |
| 60 servers, 130,000 regions, 16 busy cores | 2,167 | 1.28, 1.35, 1.38 s |

The spread in the first row is the age of the last heartbeat (0 to 150 ms). In simulated time with links of 0.1 to 0.5 ms the outage was 0.912 s.

The leader's own work for 1,000 servers and 130,000 regions, on one core of the same machine (`go test -bench LargeCluster -cpu 1 ./internal/coordinator`), without metastore or network:

| Step | Time |
|---|---|
| Index one manifest commit | 1 µs |
| Plan one recovery and apply it to the indexes and the catalog | 7 ms |
| List one server's file references | 0.2 ms |
| Build the indexes and the catalog at start | 0.48 s |

## Restarts

When a whole cluster starts again, the first three servers would receive every region. So a restarted server takes its own regions back, and while three servers (or all that are live) have restarted within the last 2 s, the regions of the others wait for their own server, for at most 10 s. A single failure never meets that condition.

## Accepted data loss

The operator's consent is a flag on the server's record, which its next registration clears. Log recovery and file removal read the flag per server. A first draft passed one boolean to log recovery; a different server that fell silent during that call would have been abandoned too.
