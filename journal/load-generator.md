# The load generator

## Problem

The main job is 330,000 requests a second from 4,000 clients, and its number is a count of reads over 10 ms. The generator must send on time, check every reply for content and freshness, and spread over many processes and machines, because one process has 20,000 descriptors and the clients need 240,000.

Figures marked "shared" come from a 32-core virtual machine that ran other work. The others come from an idle one of the same size, one run each.

## Who knows the right answer

| Option | Result |
| --- | --- |
| One writer per row at a time, so that a counter suffices | Rejected unbuilt: a hot row would be limited to one write per round trip, which is no longer open loop. |
| Record the history and check it afterwards | Rejected unbuilt: scans alone return 700,000 rows a second. |
| Per-row list of writes with send and acknowledgment times, checked when the reply arrives | Chosen. |

Preloaded and settled rows are implicit in one counter per meter, and versions that no running read can see are dropped, so the state stays small.
Atomicity needs no search: the last write must match in all its columns, the one before it in those that remain, and so on.
A request costs the generator 1.1 to 1.2 µs of its own work (`BenchmarkRequest`, shared). A single pass for rows that were never rewritten took a scanned row from 120–226 ns to 78–96 ns (`BenchmarkCheckScanRow`, four columns, three alternating runs, shared).

## Dividing the work

Giving each generator a contiguous key range would check scans best, but its clients would talk to few servers, and the herd after a failure would not happen.
Meters are dealt out in blocks smaller than a region instead. Each generator computes the whole schedule and discards what it does not own, which keeps the traffic identical for any number of generators and lets the leader know where scans are running without asking.
The price is that a scan checks freshness on only one in N rows. Dealing out single meters was rejected because the final scan would then take one request per meter, or one full pass per generator.

## Sending on time

| Timer | Late after a 200 µs sleep, p50 (shared) |
| --- | --- |
| `time.Sleep` | 917–964 µs |
| `timerfd` through the runtime's network poller | 41–44 µs |

`nanosleep` was not built: it blocks a thread that holds a processor, so each request would need a second thread woken to send it.

## Threads and processes

At 33,000 requests a second (shared, one run each):

| Processes × threads | CPU µs per request | Send lag p99, ms | Read p99, ms |
| --- | --- | --- | --- |
| 1 × 16 | 121 | 1.22 | 2.62 |
| 1 × 4 | 77 | 0.55 | 1.19 |
| 2 × 4 | 103 | 0.54 | 1.30 |
| 4 × 1 | 73 | 1.28 | 2.21 |
| 4 × 2 | 108 | 0.52 | 1.31 |

Idle threads spin in Go's scheduler, and with one thread a scan's check delays sends. The default is four threads per 45,000 requests a second.

At 330,000 a second, beside six servers on the idle machine:

| Generators | Generator cores | Send lag p99, ms |
| --- | --- | --- |
| 5 | 15.8 | 82 |
| 8 (default) | 16.6 | 10.6 |
| 16 | 17.0 | 7.8 |
| 8, echoes without any check | 16.2 | 2.5 |

The aim was 12 cores, and it is missed. Echoes cost as much as checked requests, so the rest is in the client's calls, the kernel's loopback path and three goroutine wake-ups per request (dispatcher to worker, poller to reader, reader to worker).
A callback form of the client's get and mutate would remove two of them, and is the next thing to try.

## Mistakes

- Generators started in the leader's session. Linux divides the CPU between sessions first and each server has its own, so on a full machine 16 generators together had the share of one server, and lagged by 31 s. Each now has its own session.
- A counter that fell was taken for a restart. Two overlapping samples can be answered in reverse order, and one run then reported 5.4 million writes for 0.6 million. A restart now also needs a new process start time.
