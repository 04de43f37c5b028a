# An event loop for client connections

**Decision.** On Linux, one event loop serves the client port, on as many workers as its backlog needs. A connection with a backlog or a large frame continues on a goroutine under the [fair scheduler](overload.md). A burst of write replies is sent on all processors. This reverses [two](rpc-read-path.md) [earlier](dense-request-cost.md#event-loops) decisions. **The target of half the CPU is missed**; [the roofline](#roofline) says why.

## Problem

The national workload gives a server 55,000 operations a second from 2,000 TLS connections, none of which pipelines. Release 0.5.0 took 51 to 60 µs of server CPU for each. A goroutine for each connection passes the scheduler once a request, and every third request woke a thread. Writes stopped at 111,000 a second on four cores, because the log's goroutine encrypted and sent every reply.

## Method

*Busy* figures are from eight cores of a virtual machine with 32 AMD EPYC cores, whose other cores were saturated. Its shared cache moved one binary's CPU time by up to 40% within a minute, so only alternating runs and shares of one profile compare. One server on four cores owns all requested rows, two replicas share two cores, and a generator that never sleeps has two. A window is 1.5 s, on 2.4 million cached rows. CPU time is that of all three servers.

## Design

| Question | Choice | Instead of |
| --- | --- | --- |
| How many loops? | One epoll instance and one FIFO. A worker is added for each 16 ready connections, or after a wait of 200 µs, and ends when it finds nothing. | A fixed loop for each share of the connections: each would sleep and wake more often, and one blocked loop strands its share. |
| Where does the last worker wait? | Once requests are under 1 ms apart, with at least three processors, in a raw `epoll_wait` of at most 5 ms. Otherwise in the runtime's poller. | Always in the poller (85f94253, replaced in ce96def6); see below. A blocking call through the scheduler was [the worst](rpc-read-path.md#options) at low rates. |
| What may wait? | Nothing. A worker reads 2 KiB and handles those frames. Before anything else, it *detaches*: another worker takes the loop, and this one is the connection's goroutine until the socket is empty. | Quanta inside the loop. A prototype had a get p99 of 62 ms against 29 beside a batch writer, and 30% fewer batches. It also needs resumable admission and spilling. |
| What if a handler blocks on a mutex? | A timer, which the workers keep postponing, replaces them after 2 ms. Beyond two stalled workers, each callback gets a goroutine, now [one at a time](collections.md#why-requests-waited). | Doing that from the first stalled worker. With three servers on a core, most callbacks then ran outside the loop. |
| How do replication and leases get a processor? | When the workers have over half of the processors, they yield through the runtime's poller after 1 ms. | `runtime.Gosched`, after which the runtime does not poll the network. |

The loop takes a duplicate of each descriptor and closes the original, because the runtime's poller would wake a thread for every request. For the same reason it is nested in a second epoll instance, which ignores it unless the last worker has parked. It sees the end of a stream as an event, so a connection with a long poll no longer reads twice for each request.

The handlers, the frame reader and the writer are shared with the goroutine path, which macOS, the peer port and the simulation use.

A thread that the runtime's poller has resumed may be the only one that polled. If it then kept its processor, a lone write would wait 5 ms for the log's timer. The worker therefore yields once before it starts to hold.

## Each change by itself

Busy machine; three alternating runs, unless there are two figures.

| Load | Server | µs an operation | Read p50, µs | Read p99, ms | Write p99, ms |
| --- | --- | --- | --- | --- | --- |
| 42,000 gets | Goroutines | 45, 39, 43 | 139, 76, 97 | 2.8, 2.0, 2.1 | |
| | Loop in the poller | 36, 30, 30 | 282, 213, 197 | 1.6, 1.8, 2.5 | |
| | Loop on its own processor | 28, 30, 30 | 152, 210, 166 | 0.8, 2.2, 1.2 | |
| 55,000 of the mix | Goroutines | 47, 42, 51 | 160, 97, 167 | 13, 4.2, 8.0 | 30, 10, 29 |
| | Loop in the poller | 41, 42, 42 | 589, 753, 420 | 14, 8.7, 5.4 | 18, 17, 13 |
| | Loop on its own processor | 38, 39, 36 | 286, 317, 287 | 1.8, 6.3, 4.6 | 12, 11, 9.8 |
| The same, later | Goroutines | 51, 50, 50 | 426, 201, 281 | 7.0, 5.3, 8.1 | 37, 35, 20 |
| | **A worker after 200 µs** | 42, 44, 47 | 287, 384, 510 | 3.8, 3.9, 9.5 | 16, 17, 17 |
| | After 80 µs | 45, 46, 45 | 245, 398, 491 | 6.0, 9.6, 8.6 | 18, 31, 14 |
| | `GOMAXPROCS=2` | 39, 39, 38 | 1,119, 2,013, 2,355 | 14, 9.2, 11 | 25, 34, 17 |
| 5,500 of the mix | Goroutines | 175, 147, 160 | 160, 123, 127 | 5.3, 4.2, 4.6 | 9.1, 9.0, 9.8 |
| | Loop | 128, 144, 110 | 98, 121, 99 | 4.1, 3.4, 3.7 | 8.3, 8.5, 7.0 |
| | Loop, `GOMAXPROCS=8` | 113, 140, 145 | 86, 117, 110 | 3.9, 3.5, 2.3 | 7.4, 8.0, 10 |
| 400 gets | Goroutines | 319, 320 | 161, 127 | 0.5, 0.5 | |
| | Loop | 382, 397 | 181, 171 | 1.1, 0.6 | |

The loop trades the median for the tail and for CPU: a request may wait for earlier ones while a core is idle. A nearly idle server pays 0.03 cores more, probably for the watchdog's timer. Idle processors now cost little, so a server has at least four instead of two.

| Change | Gain |
| --- | --- |
| Replies after the first 32 of a millisecond go to other goroutines, one for each 16 connections | With the loop, writes on five cores rose from 65,000 and 64,000 a second to 84,000 and 85,000. Alone, in a prototype on eight cores, from 111,000 to 161,000. The log's goroutine keeps 2.8 µs a write, which bounds a server near 350,000. |
| A batch of over 128 records is completed on a new goroutine, not on the journal's | Not timed by itself |
| Workers reuse their goroutines | Stack growth was 1.8% of a profile, and is absent from the next. |
| The lines of a TLS session are loaded together before each record | TLS fell from 11.1% of a profile to 7.6%, scaled by the time of `sendto`; one pair of profiles. The total did not resolve it. |
| A batch continues once a deferred entry is logged | [B310](bug-B310-batch-on-large-row-syncs-each-entry.md) |

Prototypes with io_uring and with datagrams cost what epoll does, 10 to 12 µs an echo. A TLS record layer of our own saved about 2 µs, which does not pay for owning that code.

## Fairness and overload

Two connections keep 256 batches of 100 rows each in flight, beside 20,000 gets a second, on three cores.

| Server | Get p50, ms | Get p99, ms | Batches a second |
| --- | --- | --- | --- |
| Goroutines | 14.2, 14.0 | 31, 36 | 3,863, 3,591 |
| Loop | 2.2, 2.5 | 12, 14 | 3,818, 3,338 |

`workloads/overload.json` ran on three servers and three coordinators that shared one core, with a burst of 53,000 operations a second. Both versions ran at once, four times, on swapped cores. Nothing failed and no server was fenced; the ranges overlap.

| Server | Gets served a second, of 28,448 | Get p50, s | Get p99, s |
| --- | --- | --- | --- |
| Goroutines | 26,555, 28,415, 27,514, 26,200 | 0.7, 0.2, 0.5, 1.2 | 5.1, 0.6, 3.3, 5.3 |
| Loop | 27,580, 27,034, 26,367, 26,051 | 0.2, 0.4, 0.5, 0.5 | 2.2, 5.6, 5.9, 5.4 |

Before stalled workers were tolerated (76d8e03c), the loop was worse in all four such pairs, and two of its runs ended early.

With three servers on one core and 8 requests in flight on each of 256 connections, the loop served 39,000 to 66,000 a second against 47,000 to 76,000, with a write p50 of 35 to 57 ms against 49 to 69. The fair scheduler had joined the replies of writes with those of later reads. With 128 in flight it served 62,000 to 110,000 against 53,000 to 90,000.

## Other loads

`regiondb bench --tls` on three servers, with its own generators, on the busy machine. The goroutine path is the same commit without the loop, on two processors or more.

| Load | Server | Cores | Read p99, ms |
| --- | --- | --- | --- |
| Half of `kobalt-tenth.json`, nine runs | Goroutines | 1.73 to 2.10, median 1.98 | 1.3 to 3.3 |
| | Loop | 1.80 to 2.17, median 2.08 | 1.2 to 4.1 |
| Multi-gets, scans and batches, three runs | Goroutines | 2.63, 2.56, 2.75 | 43, 84, 39 |
| | Loop | 2.58, 2.67, 2.45 | 80, 82, 47 |

**At the brief's own load the loop thus costs 5% more**, unlike under the generator that never sleeps. The loop and the log each wake a thread, where they had shared one. Two variants were not committed. Holding a processor only above 15,000 events a second took 1.98 to 2.24 cores. With a minimum of two processors it took 1.83 to 2.02, but its read p99 was 2.1 to 5.3 ms against 1.5.

## On an idle machine

32 AMD EPYC cores, three alternating runs. Both comparisons include other changes.

| `national-slice.json --tls` | Before, at 6f2649d6 | a14f840f | Target |
| --- | --- | --- | --- |
| Server µs an operation | 61.7, 61.5, 61.6 | 54.8, 56.3, 55.9 | 30 |
| Append p99, ms | 50, 66, 54 | 31, 26, 24 | A third |

These two series did not alternate with each other. Until the crash, the append p99 of a second is 8 to 17 ms; it rises about 15 s after it.

| Thousands of writes a second on one server; six windows | 1 core | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| 0.5.0 | 25–39 | 42–52 | 76–84 | 76–81 |
| 5d9dcfb0 | 32–44 | 58–77 | 79–132 | 157–207 |

The median on eight cores is 69% of linear, against a target of 80%. The server used six to seven of them; why the rest stayed idle was not traced.

## Roofline

Microseconds an operation of the mix, from one profile of the loop at 55,000 a second that totals 43.5.

| Part | µs | What bounds it |
| --- | --- | --- |
| `sendto` and `recvfrom` | 13.6 | One of each a request. Loopback adds the client's TCP processing, and 2.1 µs to wake it. |
| The engine and routing | 9.3 | Dependent cache misses, of 0.2 to 0.3 µs each: no function has over 1.1 µs. |
| Sleeping, waking and polling | 5.5 | 0.2 context switches an operation, of which the replicas have two fifths |
| TLS | 3.7 | Cache misses; the cipher takes 0.6. |
| The journals' writes | 2.4 | 1,500 syncs a second. An interval of 4 ms saves 1.5 µs, and adds 1 ms to each write. |
| The rest | 9.0 | Frames, the log's sender, standbys, flushes, leases and collections |

The first two rows alone are over half of this profile, and nearly half of what 0.5.0 takes on the same cores. Half of 0.5.0 would thus need a free log, TLS and scheduler, or fewer system calls than requests. Only clients that pipeline give that: the same mix costs 8 to 14 µs with 128 requests in flight on each connection.

## Wrong guesses

- I expected a loop in the runtime's poller to be enough. Its thread also ran the log's goroutines, so reads waited for a batch's replies, and the log for reads.
- I expected a lock to limit writes on several cores. A write's cost rose from 30 to 38 µs between one core and four, but 3.3 of that is an acknowledgment that `recvfrom` sends when replies take about 40 ms, as they do in that closed loop. The rest is spread over lines that move between cores.
- A polled event could outlive its connection and reach the next one with that descriptor, which then was read without end. Events now carry a tag.
