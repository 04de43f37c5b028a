# Large records in a shared log

**Decision.** A payload above 2 MiB enters the log in fragments of 512 KiB, of which four may be unacknowledged. Other regions' records pass between them. The same region's later records wait behind the last one.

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

`go test ./internal/testing/integration -run '^$' -bench LargePut -benchtime 10x`: three servers on one disk, one caller of 32 MB puts, and up to 500 small puts a second to another table. Two alternating runs on a shared machine with a load average of 118:

| | Small put p50, ms | Small put p99, ms | Large puts, MB/s |
| --- | --- | --- | --- |
| Whole records | 20, 45 | 124, 327 | 99, 91 |
| Fragments | 12, 10 | 73, 46 | 84, 104 |

Three alternating runs of 12 puts at 22e6c48, on an idle virtual machine with 32 AMD EPYC cores:

| | Small put p50, ms | Small put p99, ms | Large puts, MB/s |
| --- | --- | --- | --- |
| Whole records | 17–20 | 125–175 | 127–138 |
| Fragments | 4.5–5.2 | 104–120 | 137–163 |

**The limit of 50 ms is still missed.** The cause was not isolated. The candidates are the flushes of these rows, which share the one disk with three journals, and the copies of a whole payload outside the log.
