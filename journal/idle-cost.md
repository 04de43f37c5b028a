# The CPU time of an idle node

**Decision.** Periodic loops share their ticks, etcd ticks every 50 ms, and an idle server has two processors. The single processor that this entry chose for a coordinator is superseded: it has four, [for a faster recovery](recovery-order.md#changes-and-why-each-is-safe).

## Problem

Six servers and three coordinators without any load used 0.4 to 0.6 cores, which was half of the CPU in `scan-only.json`. On an idle virtual machine a wake-up costs about 100 µs, and each one woke five to seven threads: the one with the work, others that searched for more, and the runtime's monitor.

An execution trace counted these events a second on a coordinator that follows: 33 etcd ticks, 55 Raft messages, 80 from four loops of 50 ms that each had their own phase, 40 heartbeats and 24 polls for suspects.

## Options

Local runs on an idle machine, cores of the six servers and of the three coordinators.

| Variant | Servers | Coordinators |
| --- | --- | --- |
| Four processors each, four runs | 0.17–0.18 | 0.40–0.47 |
| Two processors | 0.12 | 0.41 |
| One processor | 0.10 | 0.27 |
| **Two for a server and one for a coordinator; shared ticks; etcd ticks of 50 ms; load sampled every 250 ms while idle**, two runs | 0.12 | 0.22–0.24 |

The last three changes were not timed apart. A server keeps two processors, because a scan or a flush on a single one would delay every get. The election timeout is still 300 to 600 ms, now six ticks.

Three alternating runs on another idle machine gave 0.41 to 0.44 cores at 22a2969 and 0.18 at 3071057 (`scan-only.json --rate-scale 0.01`).

What remains is the heartbeats of Raft and of the leases. Both set the time to recover, so they stay. Each coordinator also makes two linearizable reads twice a second, which is a third of the Raft messages. They guard the lease, and were left alone.

With datagram heartbeats and speed probes, an idle coordinator's profile is 30% scheduler, 23% the runtime's monitor and 13% answering heartbeats. Raw system calls on its datagram socket saved 0.01 to 0.03 of the three coordinators' 0.19 to 0.24 cores (two clusters side by side on a shared machine, three samples of 10 s). That did not justify code for one platform.
