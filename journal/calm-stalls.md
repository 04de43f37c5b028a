# The calm tail at ten times the load

**Decision.** The bursts of slow reads were the servers' garbage collections, in which every connection's goroutine had to assist. [The event loop](event-loops.md) removes those assists, so the collector's policy is unchanged. `bench` gives each single-threaded generator a CPU that the nodes stay off, and attributes each burst to a process. A log is repaired in parts of 512 KiB, and a large heap is populated almost to its limit. **The client's CPU time for a request is not lower.**

## Problem

On `national-slice.json --tls`, 0.5.0 had 30,000 to 100,000 slow reads of 10 million, half of them in a dozen calm seconds. Its calm read p99 was 3 to 8 ms, as was that of echoes, and its write p99 18 to 50 ms.

*Idle* below is a virtual machine with 32 AMD EPYC cores and no other work. *Busy* is four to eight cores of one that ran other work, so that its latencies compare only within a series, and roughly.

## Who stalls

Since 0c5117bb the report groups calm slow reads into bursts. Three runs of that commit (idle; the host withheld 28, 2 and 7 CPU-seconds):

| Calm slow reads in bursts of | Runs |
| --- | --- |
| One server | 70,007; 53,466; 43,748 |
| One generator | 247; 979; 100 |
| All processes | 815,892; 11,760; 18,757 |

The last row follows the steal time. Nearly every burst of one server had exactly one collection, and its longest read took 54 to 144 ms. The other suspects were wrong. The world was stopped for 0.75 ms a second, changes of `GOMAXPROCS` included. The bursts had 1 to 24 flushes, and as few as 549 page faults. A write needs three servers, so their collections probably also set the write p99.

## Why a concurrent collection stopped a server

`gctrace` showed mark phases of 23 and 30 ms with 59 and 77 ms of assists, although they had started with a third of the headroom left (busy, 2,000 connections). The runtime gives every goroutine no credit at the start of a cycle, and rounds an assist up to 64 KiB of scanning. Each connection had a goroutine, and `crypto/tls` allocates a small reader for each record. So 2,000 goroutines owed 128 MiB, more than there was to scan, and each request marked until the phase had ended.

| Option | Result |
| --- | --- |
| An earlier start, on more processors | That was the policy already. The least assist does not depend on the headroom. |
| A TLS record layer that does not allocate | Not built. It is security code, and one other allocation on the path would bring the stall back. |
| Less to mark | Not built. Stacks are a fifth of the marking, and the rest is spread over small objects. |
| **Few goroutines serve all connections** | Assists took 0.2 to 1.4 ms in eight collections, whose mark phases lasted 20 to 64 ms (busy). |

The gain needs idle CPUs. While other programs took the server's, the loop's workers stalled and it started more goroutines, and the assists were back at 52 to 134 ms.

## Generators and servers on one machine

Linux runs the thread that a loopback send wakes on the sender's CPU. A generator that used half a core waited 0.57 s a second in the run queue, and in its trace the dispatcher "ran" for over 0.4 ms 200 times a second. Clients on machines of their own have no such delay.

| Two generators (busy) | Their run queue, ms a second | Send lag p99, ms |
| --- | --- | --- |
| On the nodes' four CPUs | 570 | 5.6, 4.0 |
| Each on its own CPU, and the nodes on six others | 9 to 15 | 0.2 to 1.5 |

The second row has more CPUs, so only [the results](#results) show the gain.

- The first version (85b5b398) gave all generators one set of CPUs. The four threads of a lagging generator then had no more CPU than its one, and cost more: one run stayed 100 ms behind. Since 7e93737f a generator has one CPU, and all of them while it lags or collects.
- Ending such a burst after 40 ms instead of 200 raised the longest read at a crash from 56–101 ms to 92–120 (busy, three alternating runs). Long-lived goroutines for the late sends showed no gain. Neither was committed.

## After a crash

With the loop, the first 30 s had almost no slow read (idle). Two causes remained on the survivors.

- **Page faults.** Only the engine's share of the heap was populated in advance. The survivors grew beyond it, and the seconds with bursts had 8,000 to 82,000 faults. The range now ends 256 MiB below the budget, and is extended every 50 ms while the heap grows. Budgets up to 640 MiB keep the former range, since theirs [once exceeded the limit](dense-request-cost.md#huge-pages). The gain by itself was not measured: the busy machine's runs were too small to reach that range.
- **The repair of the logs** begins 15 s after a crash, and raised the append p99 from 8–12 ms to 25–150. It sent 4 MiB at once through the connection and the sync of clients' writes. An ordinary repair now sends at most a batch; a last copy and a recovery are unchanged. In the seconds of a repair of 400 MB, the worst append p99 fell from 106 to 71 ms and the worst median from 19 to 7 (busy, one run each). One part is in flight for each log, so a slow disk lowers the repair's rate: 10 ms a sync allows 50 MB/s.

The repair still reads 4 MiB at once, and allocates each byte about four times.

I first suspected the switches of journal files, which sync two directories, of the write p99. At 40,000 writes a second on four servers, 33 switches took at most 9 ms. Of the time that syncs took beyond 5 ms, they had 1%, and the 3% of syncs that extend a file 12% (busy, one run).

## The client's cost

A generator with 143 TLS clients and 7,900 requests a second, on its own CPU, took 57 to 64 µs a request, and 45 to 53 at 12,600 a second (busy). One profile:

| Part | Share |
| --- | --- |
| `sendto`, with loopback delivery | 17% |
| Waking the server's thread; sleeping and waking itself | 10%; 12% |
| `recvfrom`, and the other system calls | 13% |
| TLS and package `transport` | 12% |
| Go's scheduler and poller | 7% |
| Packages `rpc` and `client`, routes, rows and the watchdog | 18% |
| Generator and checker | 11% |

The kernel and TLS are a floor of 64% for one request a packet. The library's 18% is about 35 first touches of an object, none over 2%: each of 572 connections has 14 requests a second. A process with one client has those objects cached. The cost falls by more only with fewer packets and wake-ups, which batches and multi-gets give.

Variants ran side by side against the same servers (busy):

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Dialed connections on the event loop | 4% in two runs | No. The loop would hold a processor of the user's process, for a gain that needs hundreds of connections. |
| Profile-guided optimization | 0 to 2.5% in four runs | No. A build took 280 CPU-seconds. |
| Huge pages for the program's text | None in one run | No |
| Reno instead of BBR | None in one run | No |
| The prefetch of a TLS session, which servers use too (58454062) | −1 to 5% in three runs | Yes |

I expected a CPU of its own to keep a generator's caches warm. Its cost did not change.

## Results

`national-slice.json --tls` (idle), with no wrong reply or failed request. The last two columns alternated. a14f840f has the loop, but also sorted file 4, a faster takeover and a larger cap of the log, so its gain is not the loop's alone.

| | 0c5117bb | a14f840f | 85b5b398: also CPUs for the generators |
| --- | --- | --- | --- |
| Slow reads | 990,897*; 135,631; 127,363 | 89,698*; 59,184; 37,133 | 33,954; 52,072; 39,629 |
| In calm bursts of one server | 70,007*; 53,466; 43,748 | 33,764*; 22,012; 13,652 | 17,592; 10,318; 13,731 |
| Calm read p99, ms | 32.6*; 8.4; 7.9 | 8.0*; 5.2; 4.6 | 3.9; 5.1; 3.5 |
| Calm append p99, ms | 110*; 50; 44 | 31*; 26; 24 | 71; 28; 55 |
| Send lag p99, ms | 5.9*; 3.0; 2.4 | 2.7*; 1.8; 1.6 | 1.2; 2.3; 0.9 |
| Generators' µs an operation | 58*; 52; 52 | 51*; 52; 51 | 49; 52; 49 |

A run marked * met a contended host. The generators' CPUs lowered the read p99 in each pair, but not the slow reads, and the append p99 was higher in each; its slow seconds were those of the repair.
