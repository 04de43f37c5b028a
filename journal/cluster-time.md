# Cluster time

**Decision.** Timestamps and expiry use the median of the coordinators' wall clocks, carried in lease grants. A step of over 15 minutes is ignored while a coordinator runs. Across a full stop it is followed by timestamps and not by expiry, until an operator confirms it. The hold is part of each log record. [docs/clocks.md](../docs/clocks.md) has the rules.

## Problem

Measured on real processes: five servers, three coordinators, 10,000 rows in 20 regions, a TTL of 30 days.

| Fault | Release 0.2.0 | Now |
| --- | --- | --- |
| One server a year ahead for a few seconds | 8,000 rows remain | 10,000, also with a coordinator a year ahead and another server a year behind |
| The same, with a second coordinator dead | not run | 10,000 |
| All coordinators a year ahead, then a full restart | not run | 10,000 until `clock confirm` |
| A write with a client timestamp to each region that the first fault left | not run | 4 of 20 refused, none after `clock repair` |

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Two coordinators disagree | The server's own clock as the third vote: it may share a machine with the wrong one. | Keep the previous course, clamped between the two. |
| Who takes the median | Each server: one that restarts during an ignored step has no course to keep. | The coordinators. One that restarts adopts a running peer's time. |
| A far step across a full stop | Hold timestamps too: after a real stop of three days, new cells are three days old, lose against client timestamps, and expire early at the confirmation. | Hold only expiry. |
| Where the hold lives | A ceiling in the grants: it needs slack, by which cells expire early, and a new owner with an older ceiling restores cells. | In the records and the manifest. Expiry stops exactly where it stood, and answers stay a function of the log. |
| Regions with a future clock | Lower the TTL clock at the upgrade: a flush may have dropped the newer version of a cell, so an overwritten one would return. Repair automatically: a cluster time that is wrongly in the past would rewrite every timestamp. | A command. Until it runs, writes that would vanish and merges are refused. |

## Millisecond tables

The first adapter kept microsecond server timestamps in `MILLIS` tables, because a native write at 1.5 ms would hide a later one that the adapter truncated to 1 ms. Those timestamps then hid the clients' own millisecond timestamps instead. The region now truncates for every API. Records keep strictly increasing microseconds, so the later write wins a tie.

A finer explicit timestamp is refused, since truncation would silently fold versions. That broke the restore of older backups, which hold such cells, so a restore sets the granularity last.

In a `MICROS` table, an increment still hid a following `Set(bigtable.Now())` 26 times in 1,000. The adapter's increments and appends now round down (75b494f), unless the column has a later version, which they would otherwise replace. Two wider rules were rejected by reasoning, because each loses a version that such a table keeps today:

| Rule | What it loses |
| --- | --- |
| Round every server timestamp | The first of two writes in one millisecond |
| Let a whole-millisecond write supersede the rest of its millisecond | A newer cell of a caller with a microsecond clock, one of whose 1,000 timestamps looks rounded |

So `Set` with a server timestamp can still hide a `Set(bigtable.Now())` of the same millisecond there.

## Leases during a suspend

Go's monotonic clock stops in a suspend, and Go has no vDSO access to `CLOCK_BOOTTIME`. A suspend changes the difference between the wall clock and the monotonic one, and `time.Now` returns both. So the suspended time is cached, and measured again only when that difference moves by a millisecond.

| Clock read, three runs on a busy 32-core EPYC | Time |
| --- | --- |
| Monotonic only, as before | 36 to 43 ns |
| With the cached suspended time (chosen) | 70 to 75 ns |
| The two system calls that measure it | 671 to 753 ns |

No machine was suspended: the test injects the measurement.
