# Import: sorted runs instead of hash shards

**Decision.** A plain import writes one sorted run of 16 MiB after another, each with eight senders on disjoint key ranges. It first [checks all input](import-checks.md), and `--bulk` [ingests files](parallel-import.md) instead.

## Problem

Import should reach 300,000 rows/s, also into a new table with one region. The lines of one key must apply in order,
although batches are parallel and are retried.

All figures are single local runs in rows/s: five servers on 16 cores of a shared machine with a load average near 100.
The input is 3 million CSV rows of four short values. Runs of one build differed by about 20%.

## Options

| Writer | One region, sorted | One region, shuffled | 30 regions, shuffled | Client CPU, sorted |
| --- | --- | --- | --- | --- |
| 16 shards by key hash, one batch in flight each (e1adae5) | 236,000 | 127,000 | 341,000 | 19.7 s |
| Runs of 16 MiB, sorted, 8 senders on disjoint ranges (d51cee6) | 272,000 | 247,000 | 509,000 | 9.2 s |

With shards and shuffled input, 39% of the owner's CPU was skiplist insertion, nearly all cache misses, under the
region's mutex. Sorting each run cut that to 9%. The client also got cheaper: a run holds compact records, and a sender
builds mutations just before it sends them. Sorting makes the lines of one key adjacent, so they share a mutation; the
client would otherwise send each in its own round trip. Order needs only a barrier between runs.

## What did not help

On 1.5 million sorted rows into one region, 3, 8 and 24 senders gave 204,000, 249,000 and 229,000. `GOMAXPROCS=8` on
the servers gave 222,000, 229,000 and 218,000. No write was refused. The guess that the client had too little in flight
was wrong.

One region remains the limit. It builds the delta and inserts it under its mutex, which it takes once per row: about
2 µs of the 3 µs that the owner spends on a row. Building deltas outside the mutex, and taking it once per batch, were
built later ([write-path.md](write-path.md), [client-paths.md](client-paths.md#batches-to-one-region)).

The writer had its own pipeline of filling, sorting and sending. The runs now arrive sorted, so it only loads one and sends it: 3.96 s for a
million rows against 3.82 s (single runs), in 70 fewer lines.

## JSON Lines

One goroutine spent 3.4 s of a 4.9 s import of a million exported rows in `json.Unmarshal`. Eight goroutines then parsed
chunks of 1 MiB, and one converted them. JSON Lines now shares the [speculative chunks](parallel-import.md#parsing) of CSV: a bulk import of
3 million exported rows took 3.3 s instead of 7.4 s (single runs, 12 cores of a shared machine).

`bufio.Scanner` searches a line again from its start after every read. The text decoder returns 4 KiB at a time, so a
400 MB line had not been refused after nine minutes. `bufio.Reader.ReadBytes` is linear.

## Published with 0.1.0

Single runs of 1 to 3 million rows, at a load average of 100 to 250: 355,000 to 509,000 CSV rows a second into 30 regions, and 142,000 to 161,000 JSON lines into one. With three rows, an import or export took 0.03 s or less.

## Keys without a template

The first column is the obvious default, but for `meter_id,time,kwh` it keeps one reading per meter and reports
success. So a repeated key is an error unless the user or the header named the key.
