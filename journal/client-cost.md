# The client's cost of a request, and of a late one

**Decision.** One watchdog per client follows all calls in flight, in place of a timer for each call and a goroutine for each late one. A poll's server is probed once per fault, and the poll leaves only a silent one. A generator has huge pages and never waits for its own collector. A generator needs 12 to 22% less CPU, about half of that from huge pages. **The target of 30 µs an operation is missed.**

## Problem

On [the dense workload](dense-servers.md), the client and the generator took 56 µs an operation. After a crash, probes and stall handling took 19% of their CPU.

## Method

One virtual machine with eight cores ran six servers with 4,000 regions, and three generators with 182 TLS clients and 8,000 operations a second each. It needs about 1.5 times the CPU time of the machine with 32 cores, and its speed varied from run to run by as much as any change gained. So variants ran **side by side** against the same servers, each in one generator, and rotated through the three positions.

## Where the time goes

Shares of one profile of 6 s, by the innermost frame of each kind. The profiler overloaded the machine, which inflates the scheduler's share.

| Part | ce58265 | e5cf0e9, two generators |
| --- | --- | --- |
| `sendto`, with loopback delivery and waking the server | 18% | 23% |
| `recvfrom`, half of it the acknowledgment | 6% | 6% |
| Scheduler and poller | 15% | 15–18% |
| `crypto/tls` | 10% | 9–10% |
| Route lookup | 6% | 5–6% |
| The rest of the client, with stall handling | 31% | 23–25% |
| Generator and checker | 14% | 16% |

An operation has one `sendto`, one `recvfrom` (two if its connection has another call, such as the poll), one goroutine switch and 0.35 to 0.5 thread switches. It resets and stops one timer, and only `crypto/tls` allocates. None of these counts could be lowered.

The profile is flat: the first touch of each of about 50 objects costs 0.5 µs. That is too much for a cache miss alone. Each of 1,092 connections has seven requests a second, so its pages have also left the TLB, and a virtual machine walks two page tables. The machine has no hardware counters to confirm that, but the gain from huge pages fits.

## Steady state

Generator CPU time, summed over three rotations:

| Change | Gain by itself | Kept |
| --- | --- | --- |
| The watchdog, one pool of callback calls for the process (1f395eb), and a table of calls inside the connection (05410ec) | 3%, within the noise | Yes, but not the table: about 1% of a profile for 50 lines (removed in b5537e9) |
| A write that skips `RawConn` (3a5c8b1) | 2%, within the noise | Yes; servers use it too |
| Huge pages in the generator (3a5c8b1) | 10% | Yes. **A user's process does not get this.** |
| Sleeping 150 µs without polling, so that no reply wakes the generator (48d035e) | 9%; later 3% | No (removed in fe190f4). With one server on an otherwise idle machine, a get's p99 rose from 1.9 to 3.0 ms, and the server's CPU by as much as the generators' fell (one run each). |
| Touching a range map's arrays before the search | None in `BenchmarkFindUncached` | No |
| All that is kept | 81–88 µs before, 67–75 after | |

The clients of a generator share no routes and no connections. Sharing routes would save 5%, but only in a benchmark, since one client per process is enough. A TLS record layer of our own was not built.

## Late replies

A late reply took a goroutine, a context and two timers. Now the watchdog marks the call, and looks at it again once per stall timeout and when the routes change. Blocking, callback and batch calls share that path. A batch's frames are now all watched from the start, and the default timeout counts from the first send.

I expected probes to multiply under any overload. They do not while they are as slow as requests, because their round trip raises the stall timeout. They did while one server was silent, since each new request to it caused another. Counts in virtual time, with the changes added in turn:

| Change | Test | Before | After |
| --- | --- | --- | --- |
| The pause between probes is five stall timeouts | 16,000 gets with round trips of up to 500 ms: probes | 840–920 | 585–640 |
| The poll's server may answer within one more round trip | The same: poll moves; probes | 57–64; 620–640 | 44–45; 800–840 |
| No other server is probed while its connection delivers replies | The same | 44–45; 800–840 | 41–43; 510–540 |
| While a stall lasts, it is probed every 400 ms unless it has stalled a request itself | 40 clients, one server silent for 2 s: probes | 764 | 206 |

Discarding the signal of a stall that had ended saved 7% of the probes, and was removed in c729b73.

A killed process keeps its sockets while the kernel frees its memory, so a crash begins as silence. A client whose poll was there waited for two stall timeouts, 40 ms. If the last probe was fast, a server that has stalled a request now gets only 5 ms more.

## A crash

The generators had three cores and the nodes five, which the takeover saturates. Three alternating runs against the same servers' code, with 546 clients:

| Generators | Longest read, ms | Send lag p99, ms | Catalog requests |
| --- | --- | --- | --- |
| ce58265 | 916, 1,021, 1,509 | 205, 233, 319 | 1,169, 786, 1,489 |
| e5cf0e9 | 642, 744, 734 | 79, 92, 14 | 940, 1,028, 1,022 |

In a trace of the slowest read (885 ms, at b5537e9), the dead server's sockets closed after 120 ms, and the first poll was answered after 480. Its own answer was applied about 220 ms later, and the new owner then took 180. So the clients' part is the herd: a generator applies 182 answers of 667 routes, at 110 to 290 µs each, beside a redial of 250 µs and a new poll for each client. A linear search in the range map gained nothing, and one that compares last bytes first 25%, or 5 ms a generator; neither was kept.

## A silent machine

With 200 clients on the same machine, the longest read took 130 to 207 ms with the new generators (seven runs) and 109 to 169 with the old (six), and the new was higher in every pair. To separate the client from the servers, two generators of each version then shared one run (shared machine, six runs):

| Generators | Longest read, ms |
| --- | --- |
| ce58265 | 224, 322, 227, 148, 165, 164 |
| 26ca1b8 | 212, 322, 234, 155, 165, 163 |

So the client is no slower. The servers' silence timeout follows their recent delays, and the new generators may cause larger ones on a crowded machine. That was not traced.

## The generator

- **A collection stopped a single-threaded generator for 200 ms.** It lagged, asked for four threads, and `runtime.GOMAXPROCS` waits for the end of a collection. Another goroutine now sets the count, and starts each collection early on four threads.
- **The runtime collects every two minutes** unless `GOGC` is off, which delayed a remote generator's requests by up to 640 ms. A memory limit of five times the live heap replaces it. Why that generator stalled was not traced.
- **Four threads did not help a lagging generator**, which used one core: its dispatcher made every `sendto`. Up to four goroutines now send late requests. At 15,750 operations a second each, the get p99 was 22 and 49 ms, against 42 and 1,270.
- **Two of these changes first doubled a cold start**, from 1.8–2.4 s to 3.7–5.4. The first touch of a huge page was 27% of the profile, so the heap is now populated in advance. Senders without a bound started all clients at once, and none finished early.
