# One journal per store, and paced batches

**Decision.** Each store writes all logs to one journal. While appends overlap, a writer sends a batch every 2 ms. The journal's `fdatasync` has since been replaced by [direct asynchronous writes](asynchronous-journal.md).

## Problem

A write needs two round trips and three `fdatasync` calls. Unbatched, that is several hundred microseconds of CPU, far
more than the rest of the write. The goals were a p99 of 5 ms at 1,300 writes/s per server, and about 40 µs of CPU per
write, summed over three servers, at 13,000.

## Method

Six processes (`GOMAXPROCS=3`) on loopback and one virtual disk, each with a writer and a store; Poisson arrivals of
302-byte records for 3 s. CPU is all processes' time per write, less that of the generator alone (76 µs at 1,300/s, 22 µs
at 13,000/s). p99 is the worst process's. "File per log" gives each writer its own store, files and syncs on every
server. These are local timings on a shared machine, with a load average of 35 to 130.

## Options

One run each, from the quietest sweep. Syncs are per server.

| Storage | Batch interval | Sync interval | 1,300/s: CPU µs | p50 / p99 ms | syncs/s | 13,000/s: CPU µs | p50 / p99 ms | syncs/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| file per log | none | none | 515 | 0.9 / 2.5 | 3,049 | 84 | 1.4 / 4.2 | 4,697 |
| file per log | 2 ms | none | 353 | 2.0 / 4.1 | 1,248 | 33 | 2.1 / 10.1 | 1,243 |
| shared journal | none | none | 396 | 0.7 / 1.7 | 2,311 | 79 | 1.2 / 3.7 | 1,906 |
| shared journal | 1 ms | none | 269 | 1.2 / 2.5 | 1,608 | 27 | 1.6 / 6.2 | 1,372 |
| shared journal | 1 ms | 1 ms | 246 | 2.4 / 3.9 | 709 | 24 | 2.9 / 7.1 | 645 |
| shared journal | 2 ms | none | 203 | 1.9 / 3.7 | 1,011 | 22 | 2.1 / 4.0 | 913 |
| shared journal | 2 ms | 1 ms | 183 | 2.9 / 5.0 | 636 | 21 | 3.1 / 5.3 | 605 |

- **Shared journal: kept.** With 2 ms batches it used less CPU than a file per log in all six pairs of runs on reserved
  cores, by 10 to 35% of the total. It pays with compaction, because a slow log has a few records in every file.
- **Batch interval: kept.** It is the largest gain: 79 to 22 µs at the high rate. It applies only while appends overlap,
  so a lone caller is never delayed.
- **Sync interval in the store: removed.** I expected a third fewer syncs to save as much CPU. It saved 4 to 11% and
  added 1 ms to the median. Added in 8f169f3, removed in 0e9f38f.

## Choice

The interval is 1 ms, and 2 ms after a batch of 8 records or more: latency where CPU is plentiful, CPU where it is not.
Three runs of that code, at a busier time (the generator alone cost 95–107 and 24–26 µs):

| Rate | CPU µs | p50 ms | p99 ms |
| --- | --- | --- | --- |
| 1,300/s | 426, 438, 455 | 1.7–1.9 | 4.1, 5.7, 32 |
| 13,000/s | 27, 30, 31 | 2.4–2.6 | 5.1, 5.8, 6.1 |

Other load on the disk decides these tails, so the p99 goal still needs a check on a quiet machine.

`BenchmarkBulkAppend` (five stores in one process, one disk) gave 160 to 500 MB/s of log in nine runs, with no
allocation per record and no switch.

## Zeroing

Syncing a growing file also writes metadata. Zeroing whole files ahead would cost each of 300 servers on one disk that
much space and start-up time, so a file instead grows by 256 KiB of zeros inside the write that reaches its end, and
finished files are recycled. Groups of 128 KiB or more skip the zeros. This part was not measured by itself.

## In the whole system

A profile of `kobalt-tenth` (1,300 writes/s per server) showed that the journal goroutine took 25% of the servers' CPU and the runtime's monitor thread, which takes the processor from each sync, 10%. With the sends and replies, replication was about half. So CPU was not plentiful at this rate, as I had assumed above.

- **2 ms at every rate: kept** (5b8a1ce). Batches fell from 4,600 to 2,700 a second and syncs from 10,100 to 7,000; the first figures are from the shared machine. On an idle one, write p99 is 4.1 to 4.3 ms, which leaves no room for a longer interval. Two to seven writers in closed loops now wait 2 ms instead of 1.
- **Releasing the processor at the start of `fdatasync`: removed.** `runtime.entersyscallblock` should have let the monitor thread sleep. The servers used 4.9 and 5.1 cores with it and 4.7 without; at ten times the rate, 11.2 to 11.4 with it and 11.3 without. The monitor still took 7%. Added in 0ad7968, removed in 7db1fef and 4c88af4.
- **Batches aligned to the wall clock: not built.** Three appends would share a sync, but only where clocks agree within a fraction of a millisecond, which is to say on one machine.
- **`O_DIRECT`: [built later](asynchronous-journal.md).** A recovery reads the log from the disk instead of the page cache, which matters less with standbys.

Pure acknowledgments, from `ss -ti` on one server at half the rate: 14% of the packets that it sends to clients, connection setup included, and one from the client for each reply. At a few requests a second per connection, no later request can carry that one, so three packets per request is the floor.
