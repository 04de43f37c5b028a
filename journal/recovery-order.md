# The order of recovery

## Problem

After a kill, no other server may serve the dead server's regions until its 0.9 s lease has expired. That wait is the floor of the outage. Everything else should fit inside it, and the coordinator that does the work can itself die at any point.

## Design

One task per incarnation, started whenever the stored state shows a suspected or fenced incarnation that has not expired or still owns regions:

```
fence ─┬─ wait for lease expiry ───────────────────┬─ assign
       └─ recover log ─ plan ─ new owners replay ──┘
```

The plan is only in memory. It is made again at the expiry, and keeps each earlier choice whose server is still live, so a second failure wastes only the replay on that server. A new leader makes a new plan and loses at most the overlap. Up to 400 regions go in one transaction, so clients see one catalog version per failure.

Options that were considered and not built:

| Option | Why not |
|---|---|
| Store the plan | One more write and record type, to save a replay only when the leader also dies within the same second |
| One task for all dead servers | A log that waits for a machine would block the others. Separate tasks plan under one mutex and count each other's load |
| Assign a region whose files have no live copy | It would serve no read, and would end up on a server that must fetch everything when the holders return |

## Measurements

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
