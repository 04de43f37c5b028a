# The load generator

**Decision.** The generator is open loop and checks each reply on arrival. It busy-waits where the machine has spare cores, and otherwise sleeps on a `timerfd`, with one thread per process if the machine is crowded.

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

Idle threads spin in Go's scheduler, and with one thread a scan's check delays sends. Without busy-waiting, the default is one process per 45,000 requests a second, with up to eight threads ([processor-share.md](processor-share.md)).

At 330,000 a second, beside six servers on the idle machine:

| Generators | Generator cores | Send lag p99, ms |
| --- | --- | --- |
| 5 | 15.8 | 82 |
| 8 (default) | 16.6 | 10.6 |
| 16 | 17.0 | 7.8 |
| 8, echoes without any check | 16.2 | 2.5 |

The aim was 12 cores, and it is missed. Echoes cost as much as checked requests, so the rest is in the client's calls, the kernel's loopback path and three goroutine wake-ups per request (dispatcher to worker, poller to reader, reader to worker).

## Callbacks and one thread

The client's `StartGet`, `StartGetFirst` and `StartMutate` send from the dispatcher and finish on the connection's reader, which removes two of the three wake-ups. On one thread the third wakes no thread either.
Both changes were measured together, on the idle machine, in three alternating runs of 8 to 10 s. Before: blocking calls, and threads that follow the load. A run marked * lost processor time to the host.

| Workload | Measure | Before | Callbacks, one thread |
| --- | --- | --- | --- |
| 330,000 a second | generators | 8 | 15 |
| | generator cores | 15.0*, 14.7, 14.6 | 13.3, 13.2*, 13.5 |
| | get p50, ms | 49*, 2.6, 5.0 | 0.71, 1.7*, 0.79 |
| | get p99, ms | 1,327*, 28, 67 | 14, 24*, 10 |
| | scan p99, ms | 1,589*, 48, 101 | 95, 172*, 91 |
| 33,000 a second | generator cores | 2.7, 2.5, 2.5 | 1.6, 1.7*, 1.6 |
| | get p99, ms | 0.80, 0.92, 0.90 | 2.8, 365*, 1.6 |
| | scan p99, ms | 12, 13, 14 | 21, 897*, 23 |
| `scan-churn.json` | scan p50, ms | 10.2, 10.1, 10.6 | 13.6, 15.2*, 16.6 |
| | scan p99, ms | 16, 16, 16 | 62, 109*, 89 |

The guess that one thread is always best was wrong. It wins when the machine is full, and loses when cores are idle, because scans then share a thread with each other and with every get.
So `bench` chooses one thread only when that takes at least a quarter as many generators as there are cores. The commit "Give generators one thread only when the machine is crowded" removed the unconditional form.

Callbacks on several threads were tried too (shared). The dispatcher then makes every system call of the sends, and was 60% busy at 14,000 requests a second; send lag p99 was 30 to 34 ms in `scan-churn.json`. A generator with several threads therefore keeps the blocking calls, unless it busy-waits.

On one thread a scan yields every 256 rows. `runtime.Gosched` would not do: the scheduler resumes a runnable goroutine before it polls the network. The scan writes to an eventfd and waits for the poller instead.

A request still costs 40 µs at 330,000 a second. In a profile at 99,000 a second (shared), half of it is system calls: 35% `sendto`, which on loopback includes the server's receive path and wake-up, 8% `recvfrom`, 4% `epoll_wait` and 3% the timer. Route lookups take 8%, because each simulated client has its own cache, and the processor's caches hold none of them.

## Mistakes

- Descriptors were planned with a quarter to spare for a client reset. On a slow machine the new clients took them all, the old ones could not finish their requests and so never closed, and 40,000 requests failed. A workload with a reset now gets twice the descriptors.
- Generators started in the leader's session. Linux divides the CPU between sessions first and each server has its own, so on a full machine 16 generators together had the share of one server, and lagged by 31 s. Each now has its own session.
- A counter that fell was taken for a restart. Two overlapping samples can be answered in reverse order, and one run then reported 5.4 million writes for 0.6 million. A restart now also needs a new process start time.

## Headroom on one thread

Planned at 24,000 requests a second, a single-threaded generator was 88% busy, and at `--rate-scale 7` its lag p99 was 19 to 27 ms while 11 cores were idle. Collections were not the cause: a run had at most one per generator. Three changes were measured together:

- Up to half of the cores, there is one generator per 16,000 requests a second.
- A sleep lasts at least 150 µs. Setting the timer, which leaves the virtual machine, was 4% of the CPU.
- The bound of the meters' Zipf distribution is computed once. Every generator draws the whole schedule, which fell from 7.6% to 5.5% of its CPU.

Lag p99 at `--rate-scale 7` is now 3.4 to 4.3 ms (idle machine, three runs). At `--rate-scale 10` the generators use 12.1 to 12.8 cores instead of 13.1 to 13.6.

Identical runs had a get p99 of 0.6 ms and of 90 ms within one minute, with 0.1 and 10 cores of steal time. The report therefore states the steal time.

## Busy-waiting

Waking a thread takes 50 to 500 µs on a virtual machine, and a request needed two wake-ups before it was sent. An independent generator that busy-waits had a send lag p99 of 0.07 to 0.15 ms, which made 0.15 ms at 33,000 requests a second the target.

In this mode the dispatcher spins on the clock and sends through the client's callbacks, while other threads read replies and run scans. There is one process per 13,000 requests a second, so that the sends keep a dispatcher under a third busy. `bench` chooses the mode if that takes at most one process per four cores, and never for a rate search.

`kobalt-tenth.json` on the idle machine, three runs each, in milliseconds:

| Generator and servers | Rate | Processes | Generator cores | Send lag p99 | Calm read p50 | Calm read p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `timerfd`, 0.2.0 | 33,000 | 1 | 3.0–3.3 | 0.62–0.64 | 0.40–0.42 | 1.18–1.22 |
| Busy-waiting without a yield, 30b9851 | 33,000 | 3 | 4.4–4.5 | 0.35–0.38 | 0.24–0.25 | 3.4–3.5 |
| The same, `--rate-scale 3.03 --no-faults --duration 10s` | 100,300 | 8 | 11.2–11.4 | 1.7–2.2 | 0.41–0.52 | 5.5–6.5 |

The lag target was missed. Default flags drove 100,000 requests a second without a failure, but all three reports named the generator as the limit.

The median fell and the p99 tripled. The probable cause is that Linux queues the thread that a loopback send wakes on the sender's CPU, expecting the sender to sleep, and it then waits for the spinning thread's time slice. The loop therefore calls `sched_yield` since 5a157fc. In three pairs of 4 s runs at a load average of 100 (shared), read p99 went from 6.7, 16.5 and 16.5 ms to 2.2, 14.4 and 11.6. Those ranges overlap. At 33,000 a second, `--generators 1` selects the `timerfd` mode for a comparison on the same servers.

With a local cluster, each dispatcher now has a CPU that the nodes and all other threads stay off. Three alternating runs of 4 s on the idle machine, with the servers of fb7a729:

| Generator | Send lag p99 | Get p50 | Get p99 |
| --- | --- | --- | --- |
| `timerfd` | 0.57–0.61 | 0.38–0.39 | 1.10–1.27 |
| Busy-waiting with the yield | 0.25–0.26 | 0.22–0.23 | 0.83–0.91 |
| Also on reserved CPUs (a prototype) | 0.07–0.08 | 0.21–0.23 | 0.84–0.92 |

So the tripled p99 was the generator's, the yield removes it, and the reservation met the lag target. Without the yield, which seemed needless on a reserved CPU, the lag was 0.45 to 0.54 ms in [four of six runs](asynchronous-journal.md#against-020), so it stays. On a machine with a load average of 90, however, the pinned dispatcher of e93646e shared its CPU with other programs and fell 2 s behind. Since e906631 it unpins itself after losing 40 of 200 ms, and lagged 1.3 and 1.6 ms at a load average of 50 to 70.

A generator that has sent every request over 250 ms late for 5 s ends the run with an error. Before that rule, it fell up to 30 s behind and reported its own lag as failed requests.

## The defaults that resulted

| Condition | Default number of processes | Sending |
| --- | --- | --- |
| There are four cores for each | One per 13,000 requests a second | Each busy-waits to send on time. A local cluster is kept off the CPUs on which they wait. |
| Otherwise | One per 45,000, or more if the connections need more descriptors | Each sleeps on a timer. |
| The machine is crowded | One per 12,000 to 24,000, each with one thread | They send up to 0.15 ms late, to share timers. Each has four threads for 3 s after its clients start, while it lags by over 8 ms, and [for each collection](client-cost.md#the-generator). |

A generator keeps 12 bytes per request until the trial ends: 240 MB in all for the main job. Without `--listen` or a search, one that has sent every request over 250 ms late for 5 s, and is not catching up, ends the benchmark with an error.

## The rules of the checker

Each generator owns a part of the meters, is their only writer, and records when each write was sent and acknowledged. A row that a read returns, or leaves out, is right only if:

- every cell holds the value of a write to that row that had been sent;
- no write to that cell was sent after that write's acknowledgment and acknowledged before the read began;
- it shows each write in all of its columns or in none.

Overlapping writes may apply in either order, and a failed write may apply at any later time.
A scan must also be in strict key order, within its bounds and limit, and must not pass over or end before a row that is present.
After the run, a scan of the whole key space checks every row the same way. The checker does not compare two reads with each other; `regiondb verify` does.

With several generators, a scan crosses meters of the others. Their rows are checked for order, duplicates and bounds, for values that belong to that key and column, and, unless the workload writes partial rows, for all cells coming from one write.
A skipped status row is always caught, and a skipped preloaded reading if the workload has no deletes. Freshness is checked on the generator's own meters only, one in N of the scanned rows.
Gets, `get_latest`, `multi_get` and the final scan touch own meters only, and are always checked in full.
