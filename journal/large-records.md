# Large records in a shared log

**Decision.** A payload above 2 MiB enters the log in fragments of 512 KiB, of which four may be unacknowledged. Other regions' records pass between them. The same region's later records wait behind the last one. Large values are copied in steps of 256 KiB (`bytesutil`), so that they stop no other goroutine.

## Problem

The log acknowledges in order, and a store writes one group at a time. A put of 32 MB therefore delayed every write of its server and of the peers that share a journal with it. Other tables' put p99 was 283 to 482 ms ([admission.md](admission.md)), against a limit of 50.

## Options

| Option | Result |
| --- | --- |
| A second log for large records | Not built. It doubles registration and recovery, and a region's records would need an order across two logs. |
| The value as a file, with a reference in the log | Not built. It needs a manifest commit or its own garbage collection. |
| Smaller frames for one record | Not built. The peers' other logs would gain, but later records of the same log would still wait. |
| **Fragments** (cc18b5c) | Stores, sealing and repair treat them as ordinary records. Only the writer and the replay know them. |

A standby takes the records below a position from its feed and the rest from the log. That position must not fall between a record's `Append` and its last fragment, so `GetDurablePosition` stops before an incomplete record.

## Figures

`BenchmarkLargePut`, which `BenchmarkCostlyLoad` has replaced: three servers on one disk, one caller of 32 MB puts, and up to 500 small puts a second to another table. Two alternating runs on a shared machine with a load average of 118:

| | Small put p50, ms | Small put p99, ms | Large puts, MB/s |
| --- | --- | --- | --- |
| Whole records | 20, 45 | 124, 327 | 99, 91 |
| Fragments | 12, 10 | 73, 46 | 84, 104 |

Three alternating runs of 12 puts at 22e6c48, on an idle virtual machine with 32 AMD EPYC cores:

| | Small put p50, ms | Small put p99, ms | Large puts, MB/s |
| --- | --- | --- | --- |
| Whole records | 17–20 | 125–175 | 127–138 |
| Fragments | 4.5–5.2 | 104–120 | 137–163 |

## What delayed other tables

The limit of 50 ms was still missed, and the log or the disk was suspected. But the other table's gets were as late as its puts. The runtime cannot preempt one copy of 32 MB into fresh pages. That occupies one of an idle server's two processors, and a garbage collection, which such an allocation tends to start, stops the rest until the copy ends.

The other table's put p99 in ms, from `BenchmarkCostlyLoad/512`. Two alternating runs each, on 12 reserved cores of a shared machine, and on 6 for the versions:

| Build | 12 puts of 32 MB | 32 gets of 48 MB | Writing and compacting 10 million versions |
| --- | --- | --- | --- |
| 2295c7a, on disk | 52, 119 | 56, 156 | 74, 84 |
| 6436ca3, on disk | 36, 23 | 20, 16 | 18, 22 |
| 6436ca3 with whole copies, files in memory | 160, 82 | 258, 107 | |
| 6436ca3, files in memory | 12, 23 | 14, 13 | |

The last two rows isolate the steps. Two further causes were not measured by themselves:

- The memtable folded a row's versions into ever larger deltas under the region's mutex. A fold now ends at 2 MiB. The versions took 46 s instead of 28 to 32: in one instrumented pair the region reached 10 files instead of 14, and so its compaction stayed paced.
- One large record carried the memtables past the threshold of the light tables too, whose writes then backed off. With 128 MiB and puts of 8 MB their p99 was 721 ms before 22077cf and 23 after, in single runs on the busy cores.

Decoding a compressed value of 16 MB is still one call.

Three alternating runs on an idle machine with 32 AMD EPYC vCPUs, in which no request was refused. One run of 140dae7 misses the 50 ms; its gets were not late, and it was not traced.

| Load | Build | Other table's put p99, ms | Its get p99, ms | Peak MiB, of 512 |
| --- | --- | --- | --- | --- |
| Puts of 32 MB | 92a3a6c | 40, 52, 58 | 24, 39, 41 | 509, 507, 509 |
| | 140dae7 | **91**, 18, 29 | 6.1, 6.9, 6.5 | 502, 504, 503 |
| Gets of 48 MB | 92a3a6c | 137, 151, 18 | 132, 146, 11 | 500, 502, 500 |
| | 140dae7 | 12, 14, 12 | 9.6, 10.9, 9.2 | 503, 501, 502 |
