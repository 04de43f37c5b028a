# A server's CPU at ten times the load

**Decision.** A memtable is ordered by a B+ tree. A request prefetches the memory of its connection and of its region from lists of addresses. A burst of write replies gets half of the processors. **The target of 31 µs an operation is missed**: [the kernel's part](#roofline) alone is about 19.

## Problem and method

`national-slice.json --tls` took 62 µs of server CPU an operation in 0.5.0, and 55 with [the event loop](event-loops.md), on an idle machine. No function had over 4% of a profile.

The figures are from a *busy* virtual machine with 32 AMD EPYC cores, unless marked. Runs of one binary differed by 15% within seconds there. So a prototype switched between variants every 40 ms of one run, and each gain is the trimmed mean of the paired differences, with its standard error. In those runs one server on three cores took the slice's mix at 55,000 a second from 2,000 TLS connections, on 20 million rows. Its two replicas shared a core, and its generator never slept.

## Where the time goes

Microseconds an operation of the mix, from `perf` during 10 s of the whole slice with its own generators. Each commit ran once, with a read p50 of 1.3 and 0.9 ms and a p99 of 41 and 38. The whole runs took **50.1 and 42.7 µs**, and their generators 49.6 and 47.1. The later commit has changes to the sorted files too. A run of b744d54a beside far more work took 35.4, because a backlog makes every part cheaper.

| Activity | cd21a5b4 | 10 s after the crash | 20507fcd | 10 s after the crash |
| --- | --- | --- | --- | --- |
| Receiving: `recvfrom` and TLS | 5.3 | 4.7 | 4.5 | 4.1 |
| The loop: `epoll_pwait`, frames, dispatch | 4.1 | 4.1 | 3.7 | 3.4 |
| Gets (65% of the operations): routing and engine | 7.8 | 7.6 | 5.6 | 5.5 |
| Latest readings (11%) | 3.4 | 3.5 | 2.0 | 2.2 |
| Long scans (0.04%) | 0.4 | 0.6 | 0.2 | 0.5 |
| Sending the replies of reads: TLS and `sendto` | 11.5 | 10.7 | 10.3 | 9.7 |
| Writes (24%): decoding, request ids, log append, memtable | 4.6 | 4.3 | 3.2 | 2.9 |
| Completing writes, and sending their replies | 4.4 | 4.3 | 4.4 | 4.1 |
| The log: batches, peers' sockets, journals and syncs | 2.3 | 2.3 | 2.1 | 1.9 |
| Standbys | 1.2 | 1.5 | 0.9 | 1.3 |
| Flushes and their copies | 1.0 | 1.6 | 0.7 | 1.4 |
| Go's scheduler, and stack growth | 1.4 | 1.6 | 1.3 | 1.4 |
| Interrupts, most of them the clients' delayed acknowledgments | 1.0 | 0.9 | 0.9 | 0.8 |
| Fresh pages and collections | 0.6 | 1.9 | 0.0 | 0.7 |
| Leases, reports and the rest | 1.0 | 1.3 | 1.0 | 1.4 |
| **Total** | **50.0** | **50.9** | **40.8** | **41.4** |

Across those rows of the first column, the skiplist had 2.9, TLS 3.5, request ids 0.7, clock reads 0.3 and metrics 0.2. A server allocates about 500 bytes an operation, two fifths of them for memtables and request ids that it keeps.

## Roofline

| Kernel's part, cd21a5b4 | µs |
| --- | --- |
| `sendto` | 5.1 |
| Loopback delivery to the client's socket | 4.7 |
| Waking the generator's idle CPU, at about 14 µs for each third reply | 4.6 |
| `recvfrom`, and the acknowledgments that it sends | 3.1 |
| `epoll_pwait` and interrupts | 2.3 |

Each request is one packet in and one out, on a socket that no cache has. That leaves 11 µs of the target for TLS, the engine, three syncs and all background work, which now take 22. A real network has no second and third row, but a driver instead.

The rest is cache misses of about 0.2 µs, one after another. The remedy is fewer of them, or several at once.

## Each change by itself

| Change | Gain |
| --- | --- |
| The tree (7898faa0) | With 133 memtables of 19,000 rows, a put took 2.2–2.5 µs against 4.5–7.3, a seek 1.3–1.5 against 6.2–7.9, and a scanned row 0.11–0.14 against 0.19–0.22. That is about 2 µs of the mix. |
| Its path for ascending keys (62f8493b) | A sorted write took 2.3–2.6 µs against 2.9–3.2 without it. The skiplist took 2.1–2.6. |
| A connection's list (f6b182bb) | 2.7 ± 0.5 µs against no prefetch. The loads of a TLS session that it replaces had gained about 1.5. |
| A region's list for reads | 0.7 ± 0.4 µs |
| A region's list for writes | 0.5 ± 0.5 µs |
| The client's list of a connection | 1.2 ± 0.3 of its 49 µs |
| The client's first four calls outside a map | The map had 1.3 µs of a profile, and its replacement has 0.3. |
| Replies on half of the processors (b744d54a) | 1,000 writers in closed loops kept 1.87 of two cores busy against 1.81, for 86,000 writes a second against 77,000 (medians of seven windows, which overlap). |

One server at 55,000 a second took 37 to 53 µs (median 43) at 20507fcd, against 43 to 67 (median 54) at cd21a5b4, in seven alternating windows of 3 s. Five earlier ones gave medians of 39 and 44. Other work stalled both, so their latencies are void.

### The tree

A search of the skiplist visited about twenty nodes. Its hints helped only while a key's prefix recurred within one memtable, and no read used them. A page of the tree has 32 keys as 8-byte digests after a common prefix, so a search waits for one round of misses a level, and one more for keys with equal digests.

Readers still take no lock and never wait for the writer. Slots are only appended, the order is double-buffered, and a full page is replaced by two new ones. A sequence lock would be simpler, but a writer that is preempted inside it would stall the region's reads. The index takes 23 bytes a key against 9. Keys are sampled from the hash index, whose order is random.

### Prefetching

Go has no prefetch, so package `prefetch` has one loop of assembly for amd64 and arm64. Unlike a load, it needs no lock and keeps nothing alive, so a list holds plain addresses and may be stale. A region rebuilds its lists every 32 requests. The addresses of a session's keys still come from reflection on `crypto/tls`. They are half of a connection's lines, so that stays.

### Writes on several cores

A timeline of two saturated cores showed them idle whenever all writes waited for the log. The goroutines that sent a burst of replies took every processor and never waited, so the runtime polled no socket or timer, and the log's four steps each waited for the burst. The stage that remains serial is the completion of a batch: 2.5 µs a write, of which 0.7 are the first 32 replies.

## What gained nothing

None of these was committed.

| Prototype | Result |
| --- | --- |
| Up to 8 or 16 ready connections in stages: all reads, all handlers, all sends. The median request shares a group with 8 others. | 0.4 to 1.3 ± 0.5 µs, and no more than taking the group without stages, which only starts fewer workers. |
| The keys of a session prefetched later, in two rounds; the next connection's list; a key's hash slot | Each within ±0.3 µs |
| A connection's list before a write's reply | −0.3 to 0.5 ± 0.6 µs a write |
| No second call of `tls.Conn.Read` after a whole record | 0.05 ± 0.1 µs, and 24 bytes |
| The next leaf prefetched in a scan | None. The rows' own lines bound it. |
| A spare processor for the log, beyond the cores | 72,000 writes a second against 86,000 |

## Wrong guesses

- I expected the write path to be the largest item, since three syncs follow each batch. The whole log takes 2.3 µs, and the replies' `sendto` six times as much.
- I expected stages to keep the kernel's code in the caches, because a pipelined get costs a quarter as much.
- I expected the idle machine to confirm the busy one's gain.

## Results on an idle machine

Three alternating runs of the slice each, on 32 AMD EPYC cores. Each side had its own generator, and the commits differ in other changes too.

| | cd21a5b4 | e504dc7e, with the tree and the lists |
| --- | --- | --- |
| Server µs an operation | 57.3, 54.7, 53.7 | 53.6, 52.6, 53.0 |
| Generators' µs | 51.0, 47.3, 45.5 | 47.9, 45.8, 46.6 |
| Calm read p99, ms | 3.9, 2.0, 1.8 | 2.1, 1.7, 1.7 |
| Calm append p99, ms | 14.3, 10.0, 9.5 | 10.7, 10.6, 9.6 |

**The gain there is 2 µs, not 7.** That machine was not profiled, so 10 µs of its cost are unexplained. Its requests hardly queue, so I suspect that it sleeps and wakes threads more often, and that a faster request only lengthens the sleeps. One server and its replicas woke 5,000 threads a second even under the generator that never sleeps, most of them for the log and in Go's scheduler. `bench --echo` on such a machine would show its floor.

A tenth of the slice on three servers and five busy cores, where threads mostly sleep, showed no gain either. In nine alternating pairs, cd21a5b4 took 78 to 106 µs (median 83) and 20507fcd 66 to 92 (87). Their get p99 was 2.0 to 5.5 ms (3.0) against 1.6 to 6.3 (3.9), and their append p99 11 to 24 (13) against 10 to 25 (18). All of these followed the machine's other load.

Writes on eight cores were not timed again.

## A second search for a large item

It found none, and changed nothing on the path of a request. The profile is of ab3b0656 on a busy machine with 32 Intel Xeon cores and one shared cache. One server of three took 55,000 operations a second from `bench`, with 2,000 TLS clients.

| Part | µs an operation |
| --- | --- |
| The kernel's sends, receives and polls on client connections | 10.4 |
| TLS, frames and the loop | 4.3 |
| Reads: routing and engine | 5.7 |
| Writes: decoding, request ids, memtable and completion | 3.3 |
| The owner's log, flushes, scheduler and the rest | 4.5 |
| The two replicas: journals, standbys, leases and scheduler | 4.9 |
| **Total** | **33.1** |

The largest leaf of our own code is the prefetch loop, with 0.9 µs. With five times the rows, reads took 7.4 µs. The three servers slept 10,000 times a second: 1,700 in the loop, 1,500 in the journals' write threads, and most others in the runtime's poller and scheduler, at the pace of the log's batches. The first row and TLS take 12.5 µs, so half of the total would leave 4 for work that takes 21.

The generators took 38 µs: 12 in `sendto` and `recvfrom`, 5 in the scheduler and poller, 3 in TLS, 2.4 in route lookups, and the rest spread over the client and the checker.

**Writes on several cores.** In closed loops on 4,000 connections, a write cost the owner 34 µs on one core and 36 on four, with the same profile (one run each). No lock appears in it. So the growth from 21 to 36 µs on AMD EPYC is probably that of cache lines that move between its separate caches: a write touches its connection on three goroutines. That was not measured. A remedy would tie each connection to one thread, and give up the loop's single queue.
