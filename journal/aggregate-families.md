# Aggregate families are resolved at write time

**Decision.** The aggregator is an immutable field of the family. The owner resolves an `AddToCell` into the cell's new value, as it does
an increment, so the log, the merge and the files hold only ordinary cells.

## Problem

Google's Go and Python suites failed in their set-up, which creates a `sum` family.

## Options

Only the chosen ones were built.

| Question | Option | Assessment |
| --- | --- | --- |
| When to combine | In the merge, from stored operands | A write needs no read. But no get could stop at the newest entry, every fast path needs the operator, and the file format changes. |
| | In the gateway, by check-and-mutate | Two round trips, and a busy counter conflicts with itself. |
| | On the owner | Chosen. Request ids, atomicity, standbys and snapshots need no change. |
| Where the aggregator is | A table attribute that the gateway caches | A stale cache applies the wrong function, and native writes go unchecked. |
| | The schema | Chosen. It changes atomically with the family, and a restore compares it. An alteration that omits it, as a 0.2.0 client's does, keeps it. |

A `SetCell` of eight bytes is allowed, so that an export can be imported. A marked resend is never acknowledged from the
row's content, because a sum does not show its inputs.

## Reading one version

Mean latency through the gateway in ms, for a flushed column of 100,000 versions. One run each, on a shared machine:

| Read | One version | Newest of many | An old one |
| --- | --- | --- | --- |
| The time range of the inputs | 2.0 | 11.3 | 15.6 |
| One version at or before the timestamp | 1.4 | 9.6 | 12.1 |
| The newest version, and the range only if that is newer (d51a375) | 2.4 | 2.3 | 15.1 |

The second row was a wrong guess: the merge ends a column early only if the time range has no end. A late input
therefore still visits every version of its column.

## Check

Sixteen callers of Google's Go client added 1 to eight rows through ten kills of five servers. In three runs, 55,296, 83,469
and 57,377 calls succeeded, none failed, and the sums equalled those counts, also after a backup and restore.
