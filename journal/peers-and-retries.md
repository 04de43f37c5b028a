# One client of the coordinators, one suspect table and one backoff

**Decision.** A node calls the coordinators through one `noderpc.Client`. `suspects.Table` remembers recent failures, and `clock.Backoff` computes delays between attempts.

## Problem

The metastore and the control calls each had a client, with its own connections and its own idea of which coordinator works. After a coordinator fell silent, each paid a timeout to find out. Four maps held failure times with the same expiry logic, and only the Go client's backoff had jitter.

## The client

It prefers one coordinator, at first a random one. The catalog poll is always outstanding on a majority, so it shows within 20 ms of the next change that the preferred one is silent, and the metastore's calls follow.

- Preferring whichever supplies a delta first would gather all servers on etcd's leader, which applies each change first. So the preferred one may be 20 ms late.
- The other polls are marked as hedges, which a coordinator spreads over time in a large cluster. Under steady changes the coordinators now answer twice as many polls, or three times with five. That was not measured at 1,000 servers.
- A timeout replaces the shared connection only if nothing has arrived on it, so an overloaded metastore does not interrupt an administrative call.

## The backoff

A library was not used: the function has two lines, and the Go client needs a form without state for its requests. The metastore keeps a factor of 1.25, so that a call resumes soon after an election.

Jitter made one test run for ever. With every first reply lost, twenty callers overwrote one counter in turn before any could see its own value. Equal delays had kept them in step and hidden that. An update now backs off from its second conflict on.

## What stays separate

The log writer's suspects are an input of its planner, which ranks them by age together with slow servers and drops those that leave too few racks. A merger was examined again, and would be less plain. `suspects.Table` would need iteration, each failure's time, entries without a time, and deletion without a success, all for one caller. Its own clock and lock would also enter a planner that takes the time as an argument. Only a map and two short functions would go.

The writer's lag timeout and the delay of a flapping server's return are adaptive thresholds, not retries.

## Size

| In the files that changed | Before | After |
| --- | --- | --- |
| Lines: coordinator clients, backoff, suspects | 818 | 933 |
| Named durations | 19 | 14 |
| Timer sites | 7 | 9 |

The code did not shrink. It holds fewer policies, and gained the poll of a majority.
