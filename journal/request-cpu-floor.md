# Every part of an operation's CPU time, and its floor

**Decision.** A server maps its code with huge pages, and keeps its request counters for each processor. A client lets its next request acknowledge a reply. Together they save about 4% of the CPU time on Intel Xeon, 1% on AMD EPYC, and 8% of the packets. **Half of the CPU time of 0.5.0 is out of reach**: [the floors](#the-account) add up to two thirds of today's cost.

## Method

*Intel* is six cores of a busy virtual machine with Intel Xeon processors and 300 MiB of shared cache. It ran a quarter of `national-slice.json --tls` under `bench`: one server owned all 133 regions, and took 55,000 operations a second from 2,000 connections. It shared three cores with its two replicas, and all three count. *AMD* is an otherwise idle virtual machine with 32 AMD EPYC cores and caches of 32 MiB. It ran the whole slice with 20 readings a meter, and no crash.

Prototypes that were not committed switched between variants every 0.16 to 0.75 s of one run. A difference is the trimmed mean of the pairs, with its standard error.

## The account

Microseconds an operation of the mix on Intel, from 40 s of `perf` at 74eea8e2, with the slice's 75 million rows a server and its aging. The floors are estimates for one request a packet, TLS, and three synced copies every 2 ms.

| Part | User | Kernel | Floor | What sets the floor |
| --- | --- | --- | --- | --- |
| **Sockets and TLS** | | | | |
| `epoll_pwait` and `recvfrom` | 0.1 | 2.2 | 2.2 | One cold socket a request |
| `sendto` | 0.3 | 3.0 | 3.0 | One packet a reply |
| Loopback delivery; waking the generator | | 2.8; 1.0 | 3.8 | A real network has a driver instead. |
| Interrupts | | 0.5 | 0.5 | The clients' acknowledgments |
| TLS and the writer's queue | 2.2 | | 0.8 | The cipher takes 0.55. The rest needs a record layer of our own. |
| The loop, frames and admission | 1.7 | 0.1 | 0.9 | Two rounds of cache misses for the connection |
| **Reads** | | | | |
| Gets, 65% of the operations, at 7.2 µs | 4.7 | | 2.3 | Six dependent misses: region, filter, partition, bucket, block, row |
| Latest readings, 11%, at 16 µs | 1.7 | | 0.7 | A seek in the memtable and one in a file |
| Long scans, 0.04% | 0.3 | | 0.2 | |
| **Writes**, 24% | | | | |
| Decoding, request id, record and memtable, at 10 µs | 2.4 | | 1.2 | Three levels of the tree and two hash tables |
| Completion | 0.5 | | 0.3 | |
| Appends to the replicas, and their replies | 1.1 | 0.6 | 1.0 | Four messages a batch |
| Syncs | 0.3 | 1.0 | 0.8 | Three `io_submit` a batch |
| Go's scheduler and poller, mostly for the log | 0.9 | 0.7 | 0.7 | Five wake-ups a batch, of about twelve |
| Standby feeds | 0.7 | | 0.5 | A second memtable |
| **Background** | | | | |
| Flushes; no compaction was due | 0.3 | | 0.3 | |
| Collections and page faults | 0.1 | | 0.1 | |
| Leases, reports and the rest | 0.5 | 0.3 | 0.4 | |
| **Total: 29.9** | **17.8** | **12.1** | **19.7** | |

Outside the kernel and the prefetch loop, no function has over 0.5 µs.

| For each operation | Count |
| --- | --- |
| `sendto`; `recvfrom`; `epoll_pwait` | 1.06; 1.08; 0.39 |
| The log's and the watchdog's `read`, `write`, `timerfd_settime` and `io_submit` | 0.22 |
| `futex` | 0.06 |
| Context switches; changes of core | 0.19; 0.04 |
| Threads woken, the generators' included | 0.56 |
| TCP segments on loopback, in both directions | 2.62 |

### Why AMD takes 54 µs

The same code takes 30 µs on Intel, and 49 on AMD without the crash and with the shorter history. I expected [wake-ups](request-cpu.md#results-on-an-idle-machine) or threads that change cores to explain that. They do not. Two runs of ae11d1e6 had 18 and 17 pairs, while the host withheld 1.8 and 1.2 cores. Their latencies are void.

| Variant on AMD | Difference from 49.2 and 49.6 µs | Switches an operation |
| --- | --- | --- |
| Unchanged | | 0.12 |
| Each server on four cores of its own | +0.7 ± 0.3; −0.4 ± 0.2 | 0.14 |
| The generators' cores never halt, under a busy loop of the idle class | +0.4 ± 0.7; +0.4 ± 0.5 | 0.10 |
| No core halts | −4.0 ± 0.5; −3.9 ± 0.7 | 0.07 |
| A further worker after 800 µs or 64 connections, instead of 200 and 16 | −0.5 ± 0.4; −1.0 ± 0.4 | 0.12 |
| A batch every 4 ms | −0.6 ± 0.4; −0.7 ± 0.3 | 0.12 |

So the 54 µs are the table's 30, about 4 for halted cores, and about 5 for the crash and the longer history. The last is a difference between runs on two machines. The other 15 are the same work on slower memory, which is an inference: that machine was not profiled. A saturated core there takes 17 to 23 µs for a get, against 14 to 16 on Intel. With the same ratio the floor on AMD is about 35 µs, and the target is 30.5.

## Each change by itself

| Change | Intel | AMD |
| --- | --- | --- |
| Huge pages for code and constants (0f36a254) | −1.2 ± 0.2 µs, and −0.6 ± 0.3 in a shorter run. The code alone gave −0.5 ± 0.3. | −0.4 ± 0.2; −0.3 ± 0.4 |
| The client delays its acknowledgment (c21bb7d0) | 2.41 segments against 2.62. The servers' CPU changed by +0.3 ± 0.5 µs, and the generators' by −0.6 ± 0.5. | −0.4 ± 0.3; +0.4 ± 0.3 |
| Latency histograms and usage counts for each processor (a3cd79f9) | 1.6% of a profile of gets on four cores, against 4.2% (two each) | [Not shown](#one-server-on-eight-cores) |

**Huge pages for code** come from the page cache, so all processes of one executable share them, and each has about 25 MiB more resident. A kernel or file system without them changes nothing. A private copy gained as much (−1.1 ± 0.3) on any kernel, but hides the symbols from `perf`. A budget below 2 GiB does not ask for them.

**The acknowledgment.** Linux delays one for 40 ms. Once that has expired, it acknowledges the next reply at once. With a share p of gaps above 40 ms, that makes p + p(1 − p) acknowledgments a request, where p suffice. The saving peaks at 17 requests a second on a connection, and the national target has 14. The generator had dialed with the options of the peer port, and now has those of the Go client.

## Packets at the brief's load

A second, for one of four servers with 3,000 TLS clients, at an MTU of 1,500:

| Packets | Count |
| --- | --- |
| Requests; replies | 5,450; 5,760 |
| The clients' acknowledgments | 5,300 |
| Log appends and replies; their acknowledgments | 1,860; 170 |
| Standby feeds and other traffic of peers | 220 |
| Lease datagrams | 400 |
| To and from coordinators | 80 |

That is 3.0 an operation with clients, and 0.5 between nodes. At two requests a second on a connection, TCP cannot do with fewer than three. So the largest saving left is a datagram protocol for gets, with 28% of the packets.

## One server on eight cores

Closed loops on 4,000 TLS connections, on AMD at ae11d1e6, in windows of about 1 s. The echo is a prototype with one epoll instance for each core, whose threads share nothing. Half of the windows had `PREFETCHW`.

| Load | One core: thousands a second | µs | Eight cores: thousands a second | µs | Busy cores |
| --- | --- | --- | --- | --- | --- |
| Echo | 60–76 | 13–16 | 471–484 | 16–17 | 7.7–7.8 |
| Get | 42–59 | 17–23 | 202–228 | 27–31 | 6.1–6.2 |
| Write | 27–43 | 23–35 | 167–193 | 37–42 | 6.9–7.1 |

So the machine scales, and the log is not the limit: a get and a write both cost 10 µs more on eight cores. They have in common the loop's one queue and one epoll instance, which move each connection between cores, and the counters that every request changes. On Intel, four cores showed those counters and the mutex of the epoll instance as the largest growth outside the sockets.

A worker that polls before the queue is empty was added in 653231a5, and removed in ff9de4a4. On Intel it changed a get by −0.1 ± 0.1 µs and a write by −0.4 ± 0.4, but the generator kept only three cores busy there.

Three alternating runs on eight AMD cores resolved neither change, because the host withheld 1.5 to 4 cores. The second row also ran beside another server.

| Server | Get, µs; six windows | Write, µs; nine windows | Thousands of writes a second |
| --- | --- | --- | --- |
| e21cbfd5 | 29–41, median 31 | 36–46, median 44 | 95–187 |
| Counters for each processor | 30–33, median 32 | 42–52, median 49 | 76–122 |
| Those and the early poll | 30–34, median 30 | 40–49, median 42 | 97–139 |

**The target of 80% of linear stays missed.** The first table's medians give 66%, only because its one core was slower than [before](main-job-towards-0.6.0.md#writes-of-one-server). The next step would be one epoll instance and one queue for each worker, as in the echo. That was not built.

## What gained nothing

| Prototype | Result |
| --- | --- |
| `PREFETCHW` for a connection's and a region's lists | 0.0 ± 0.2 µs on Intel; +0.5 ± 0.3 and 0.0 ± 0.4 on AMD, and no more writes on eight cores |
| A block prefetched past the second-level cache, or not at all | 0.0 ± 0.3 µs each |
| Huge pages for the first 60 MiB of the heap | 0.0 ± 0.3 µs |
| A worker without work waits 1 ms for more | +0.9 ± 0.3 µs, and a median read of 252 µs against 327 |
| A further worker after 800 µs | −1.6 ± 0.3 µs on Intel, but a median read of 566 µs against 327 |
| A batch every 4 ms | −1.1 ± 0.4 µs on Intel, but a median write of 3.7 ms against 2.3 |

## What stands in the way

A third of the cost is the kernel's, for one packet in and one out. Only clients that pipeline avoid that. The distance to the floor, 10 µs on Intel, is spread over twelve rows, and the largest is the get's 2.4. The two settings that save more trade latency for it. A TLS record layer would save about 1.4 µs, which again does not pay for owning that code.
