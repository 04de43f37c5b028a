# The Bigtable adapter

**Decision.** The API is a layer over the native client, in [the gateway](gateway.md) and in every server. The decisions were how to keep P1 to P5 behind clients whose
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
one truncated to 1 ms, which breaks P1. So 0.2.0 kept microseconds, which hid later writes with client timestamps instead.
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

That row was the first of its read. Python takes the first chunk of every message for the start of a row, and compares its key with
the previous row's, so a scan failed at any later large row. Each message now starts with its row's key (2406a76). Scans with rows of
9 to 12 MiB then passed with Python 2.52, Node 6.5 and Java 2.68.

## Samples

A sample per region, with compressed bytes from the coordinator leader, gave batch jobs few and uneven splits. Now each
owner takes up to 64 separators from each file's index and an upper level of its memtable's skiplist, weights them by
uncompressed size, and merges them into up to eight sections. Keys from data blocks would be real rows, but cost a disk
read each. The client reads the regions as it does for an aggregate, so moves and splits need no new rule.

For a million rows of about 105 bytes in two regions, the 16 sections reported 97 to 117 bytes a row, in 7 ms.

## Backups

A backup is a snapshot. Ignoring `expire_time` would be smaller, but a program that relies on it would pin files until it
reached the limit of 1,000 snapshots. So a snapshot can expire. The expiry is set by a second request, whose failure
keeps the snapshot, and the leader checks it again in the transaction that starts the deletion.

The HBase adapter 2.20.0 took, listed, cloned and deleted a snapshot of 20,000 rows. Its class path was assembled from the
Java client 2.80.0, `bigtable-metrics-api` 1.29.2 and `hbase-shaded-client` 2.6.4, not from its own POM.

## Google's suites

They run unmodified, each against a new cluster, with `BIGTABLE_EMULATOR_HOST` set and `CBT_ENABLE_DIRECTPATH=false`: `go test cloud.google.com/go/bigtable -run '^TestIntegration' -skip SessionVRpc`, and in the Python client's source distribution `pytest tests/system/data` (128 passed, 133 skipped) and `pytest tests/system/v2_client` (38 and 28). `go test ./internal/frontend/bigtable -run '^$' -bench CPU` measures the cost per row.

| Suite | Result | Cause |
| --- | --- | --- |
| Go 1.58.0 | 13 passed | Three return at once without an instance client, and one starts its own emulator. |
| | 1 failed | `LargeReadsWritesAndScans` reads a 5 MiB row. In emulator mode the client takes 4 MiB per message, and it rejects a row in two, so no server can pass. It passes with that limit raised in a copy of the client. |
| | 25 skipped | They need the real service: instances, IAM, views, SQL, change streams, backups, row key schemas, metrics, pings. |
| | 16 not run | The `SessionVRpc` tests use their own fake server. |
| Python 2.52.0 | 166 passed | `test_table_create` lists all tables, so it fails beside another suite's: instances are ignored. |
| | 161 skipped | In emulator mode: 75 metrics, 20 `cluster_config`, 10 SQL, 6 bitmasks, 6 invalid arguments, 4 splits, 2 channel refreshes, 36 unspecified. Two need a key or a service account. `admin_overlay` skips whole. |

## Cost

### Through the gateway

`BenchmarkCPU` on 12 vCPUs that nothing else used, of a machine that was otherwise saturated. The versions alternated, and
the later one also has unrelated changes. Gateway CPU in µs per row:

| Values | Call | Before 2407fb3 | d51a375 |
| --- | --- | --- | --- |
| 8 B | Get | 106, 104, 96 | 109, 90, 90 |
| | Scan | 1.40, 1.48, 1.35 | 1.28, 1.10, 1.26 |
| | Batch write | 19.0, 23.4, 24.1 | 13.4, 13.8, 13.7 |
| 8 KiB | Get | 296, 327, 319 | 236, 206, 221 |
| | Scan | 212, 188, 218 | 123, 119, 121 |
| | Batch write | 540, 493, 519 | 321, 290, 306 |

Each change on top of the previous ones, on shared processors:

| Change | Small scan | Small write | Large scan | Large write |
| --- | --- | --- | --- | --- |
| None | 1.31, 1.28, 1.24 | 22, 23, 20 | 172, 188, 178 | 465, 495, 488 |
| One loop for short cells (2407fb3); `BenchmarkSendRow` 328–336 → 183–244 ns | 1.24, 1.12, 1.09 | 24, 22, 21 | 185, 186, 193 | 510, 508, 518 |
| Pooled buffers for large messages (ae26218) | 1.10, 1.14, 1.22 | 23, 22, 23 | 116, 120, 121 | 520, 590, 538 |
| A write buffer of 128 KiB: not kept | 1.35, 1.41, 1.05 | 21, 26, 23 | 115, 128, 131 | 515, 503, 535 |
| `GOGC=400` (cb298dc), which lets the heap grow to five times its live size, within the budget | 1.06, 1.00, 1.04 | 17, 14, 15 | 120, 92, 144 | 335, 283, 348 |
| Messages of 224 KiB: not kept, as a stalled scan would hold four times the memory | 1.08, 0.77, 0.98 | 16, 14, 16 | 103, 89, 102 | 343, 283, 328 |

In the last two rows every process had that `GOGC`.

**The gap of a small scanned row remains**: 6.6 times the native cost before, and 5.5 after. A gateway that read nothing and
sent prepared chunks took 0.53, 0.55 and 0.53 µs a row, which is already twice the native client and servers together. That
is gRPC's writes, flow control and wakeups for 300 bytes a row. Decoding a page and encoding chunks take about 0.4 µs, so
transcoding pages directly could save at most a quarter. It was not built, because the caller spends 6.4 µs on the same row.

### Inside the servers, in 0.1.0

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
