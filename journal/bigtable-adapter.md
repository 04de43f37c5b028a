# The Bigtable adapter

The API is a layer over the native client, in [the gateway](gateway.md) and in every server. The decisions were how to keep P1 to P5 behind clients whose
retries we do not control, and how much of a filter the owner can evaluate.

## Unknown outcomes

Google's clients resend a write after `Unavailable` or `DeadlineExceeded`. A resend gets a new request id, so it can
restore a value that another client has since overwritten. A write that may have applied therefore returns `Unknown`.
The status is useless if the client's timer fires first, so the adapter gives up a fifth of the timeout early (at most
500 ms). For the same reason a clean stop fails its remaining calls before it closes their connections, and `MutateRows`
never fails as a whole once it has written.

## Tokens without a start time

A request id contains its issue time, by which a region knows whether it would remember the id. A token need not have one.

| Option | Result |
| --- | --- |
| Refuse the token | Breaks a documented use. |
| Remember its first use in the adapter | Misses a retry through another server, which is the case that matters. |
| Round the clock to a window, and probe the previous window's id | The probe's reply cannot be told from a duplicate's. |
| Let the region choose the time | Chosen: 10 lines, no format change. It looks in each of about 20 buckets, for such ids only. |

Treating every token that way would be simpler, but a late duplicate would then apply again where it can be refused.

## Timestamps

Truncating server timestamps in `MILLIS` tables would match Bigtable, but a native write at 1.5 ms would hide a later
one truncated to 1 ms, which breaks P1. So v0.2.0 kept microseconds, which hid later writes with client timestamps instead.
The region now enforces the granularity for every API. Time ranges accept any precision, so that older
cells can be selected and deleted.

## Filters

A filter compiles to a native selection and a remainder. The first plan was to check family names against the server's
catalog and leave unknown ones out. That gives an empty answer for a family that another server has just created. The
adapter instead sends the names, and reads whole rows if the owner refuses one that is only an alternative, as in `a|b`.

The emulator cannot check sinks, bitmasks, or per-row limits across families, which it counts in map order. So a second
randomized test compares each plan with the unplanned filter on whole rows.

The Go client rejects a row that spans messages, and Python's data client in emulator mode keeps gRPC's limit of 4 MiB
per message. No one chunking suits both, so the user agent decides for rows over 3 MiB. A 20 MiB row was read with
Python 2.52 and Node 6.5.

## Cost

`BenchmarkCPU`, three servers with four threads each, rows of eight cells. These are local timings on a virtual machine
with a load average of 100 to 200 from other work, where a gRPC echo cost 70 to 145 µs. Only the ratios within a run
mean anything.

The target for a get is 1.5 × (gRPC echo + forwarding hop + native get). The echo is `PingAndWarm`, and the hop is only
the caller's side of a native echo.

| Callers | Get ÷ that sum, eight runs | Median |
| --- | --- | --- |
| 1 | 0.99, 1.18, 1.20, 1.21, 1.32, 1.43, 1.68, 2.80 | 1.26 |
| 48 | 1.41, 1.48, 1.52, 1.53, 1.57, 1.63, 1.66, 1.69 | 1.55 |

So the target is narrowly missed under concurrency. In a profile the adapter's own code is about 6% of a server's time;
the rest is gRPC, the native client, system calls and scheduling. The likely cause, not confirmed: in the baseline 48
callers share three connections and their frames share system calls, while the adapters spread them over nine.

| Per row | Native, server + caller | Through the adapter |
| --- | --- | --- |
| Scan | 0.25 to 0.44 µs | 1.1 to 1.7 µs |
| Batch write | 19 to 21 µs | 20 to 21 µs |

The scan was the worst gap. A chunk repeats the qualifier and the timestamp of every cell, which a native page does not.

| Change | Gain |
| --- | --- |
| Inlined varints, one encoding of a row's timestamp, cheaper copies of cells | Adapter's work per row 370–470 ns → 220–240 ns. Server CPU per scanned row, alternately: 1.81, 1.53, 1.87 → 1.48, 1.11, 1.67 µs, while the native scan varied as much. |
| Pooling a batch's mutations (c8d4af8, removed in 11d430b) | 2.05, 2.16, 2.12 → 2.09, 2.01, 2.47 times the native server cost: none. It also kept request values alive. |

Decoding the request's protobuf is 27% of a batch write. A decoder of our own would remove most of that, and was not tried.
