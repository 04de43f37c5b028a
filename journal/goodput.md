# Goodput under overload

**Decision.** One queue, `admission.Queue`, decides which work starts and which cannot meet its deadline. It runs at a server's limiters for scans and batches, at the waits for memory, at a gateway's limiter, and at the windows that keep the excess in the Go client. It replaces the limiter's own queue, the list of waiters for memory, and the [client's refusal behind a slow probe](overload.md#a-second-collapse-on-one-core). A gateway's [first way to shed single rows](#single-rows-through-a-gateway) has [been replaced](gateway-shedding.md), and [some targets are missed](overload-targets.md).

## Problem

Requests carried no deadline, and each page of a scan joined the end of one queue. So every scan got some pages, and almost none finished. Each batch had a goroutine in the runtime's run queue, behind which gets and the leader's report waited for seconds, and the status said `unavailable`.

## Design

| Question | Choice | Rejected on paper |
| --- | --- | --- |
| Where does the excess wait? | In the client. A connection has a window each for rows, batches and scans, without a limit until the server has a backlog. | In the server: a refusal costs as much as a get, and a resent batch nearly as much as its frame. |
| What sizes a window? | Little's law, for a wait of 100 ms. A reply tells its wait at a limiter, and a probe the wait in the socket. | The calls' own latency: a slow disk or link would shrink the window, although it serves in parallel. |
| Which work starts? | Begun and new operations alternate. New ones stop while a begun one has waited 1/256 of its timeout. | Begun ones always first: a few exports would starve every new scan. |
| In which order? | Arrival order; recent ones first while a backlog drains. | Always the newest: a closed loop would starve some callers. |
| Which is refused? | None early, until operations keep starting with under half of their timeout (at most 5 s) left. Then those that have waited 0.5 s. | A fixed bound on the wait, or a prediction: a burst or a stall would fail calls that can succeed. |
| Callers without a deadline? | They have `Config.Timeout`. Their backlog fails nothing for 55 s, and most later calls pass it. | |

The timeout, the marks and the reply's delay use a header field that release 0.5.0 ignores for rows, so they need no cluster version. A client of 0.5.0 sends no terms, and its scans collapse as before.

## Method

```sh
go test ./internal/testing/integration -run '^$' -bench Overload -benchtime 1x -timeout 30m
```

Three servers, the coordinators and any gateway share one core; 64 clients have the others. The load is five times the capacity for 12 s, with a timeout of 5 s, and goodput is that of its second half. The figures are **single runs on three cores of a saturated virtual machine**, on which one binary's capacity varied by a factor of two within minutes. That explains goodput above 100%. The benchmark now divides by the highest rate that it has seen, since a low capacity would hide a loss.

| Call | Goodput at cd21a5b4, % | Now | p99 of the same call from 2 s after the load, ms: then | Now |
| --- | --- | --- | --- | --- |
| Scan of 10,000 rows | 0.7 | 106, 154 | 3,888 | 23, 15 |
| Count of 5,000 rows | 0.3 | 117, 86 | 5,001 | 3, 13 |
| Batch of 200 rows | 0 | 83 | 5,002 | 25 |
| Aggregate of 50,000 rows | | 94, 95 | | 45, 39 |
| Multi-get of 200 rows | | 135, 157 | | 4, 17 |
| Gateway: batch | 0, at c42a09ec | 116 | 4,868 | 17 |
| Gateway: filtered scan | 0 unfiltered, at c42a09ec | 96, 206 | 3,779 | 21, 53 |
| Get; the callers reached only the capacity | 79 | 96 | 1 | 10 |
| Put; they reached 1.6 times the capacity | | 107 | | 171 |

On an idle machine with 32 cores, three runs of e22a4413 offered 3.3 to 3.7 times the gets and 5 times the puts of a closed loop of 512 callers. Goodput was 265 to 352% and 148 to 185% of that loop, and no call was pending 2 s after the load. Gets beside the puts waited 3 s, so held calls now take turns by method.

With batches at 1.5 times the capacity and 200 regions, the status says `overloaded`. The gets' p99 was 39, 93 and 68 ms in three runs, against a target of 50, with three servers on the one core. The second run gave batches three quarters of the processors, which only multi-gets have kept.

## Each change by itself

| Change | Before | After |
| --- | --- | --- |
| A batch takes a turn at each of its servers in one order, instead of one at the fullest window (9c8ae3ff) | At 5 times, the p99 stayed at the timeout, and work lasted 6 s beyond the load | p99 0.9 s; done within 2 s |
| An aggregate's partitions wait for its first reply, and a server's refusal ends an operation that has not begun (adb21bf3) | 75%; 349 calls pending 2 s after the load | 94%; none |
| The gateway's waits for memory use the queue (adb21bf3) | 0% of scans and batches | 0% |
| The gateway's bulk calls run in quanta (a78d41c8) | 0% | 96% of scans, 85% of batches |
| Rows wait in their connection, not on a goroutine each (07f2106a) | 5% of gets, with callers that lack cores | 27% |
| A probe discounts the client's own scheduling delay (07f2106a) | 27% | 96% |
| Behind a backlog, a connection with long scans gets no short page; a waiting page frees its memory; a refused new operation backs off 0.5 s. Not measured apart. | 1,500 clients: 1 to 3 scans a second | 190 to 300, of a capacity of 283 to 552 |
| A frame's wait for memory counts as queue delay, and back-pressure paces batches | 128 MiB, batches of 80 KB at twice the capacity: get p99 0.7 to 1.3 s | 0.4 to 0.9 s; goodput unchanged, at about half |

## Bulk work beside reads

One server on two cores answered 4,000 gets a second. Get p99 in milliseconds, of consecutive intervals:

| Beside | Calm | During |
| --- | --- | --- |
| Counts without a pause | 1.8, 2.1, 1.7 | 2.9, 1.6, 1.7 |
| A grouped aggregate of decimals | 5.7, 3.4, 4.5 | 4.2, 7.2, 5.6 |
| An export, limited by its own core | 4.4, 6.9 | 5.5, 4.5 |
| An aggregate of numbers with 64 digits | 1.7, 1.7, 2.1 | **5.0 to 11** |
| `import --bulk`, with the replicas on the generator's core | 1.5 to 3.6 | **5.7, 5.7, 6.6** |

Nothing was changed for these. A scan leaves half of the processors idle, and harms reads only if it allocates: the long numbers caused three collections a second. [The main job beside them](background-budget.md#beside-the-main-job) was measured later. SQL was not.

## The event loop's fairness

The [open question](event-loop-check.md#fairness) was repeated with `GOMAXPROCS=4` on one core, in alternating runs, each with its own release's client. Get p99 in seconds; a dash is a run that its generators ended.

| Servers and rate | 0.5.0 | Loop | Loop that queues behind 16 waiting quanta |
| --- | --- | --- | --- |
| Three; a quarter | 4.0, – | 2.1, 1.1 | 2.3, 2.4 |
| Six; 17.5% | 4.2, 6.4, 2.4 | –, 3.9 | 2.1, 1.0 |

With the client's windows, the loop's complete runs were better than the run of 0.5.0 in their round. The further queue was better in one series and worse in the other, and was not kept. The generators lagged by up to 1.5 s.

## Single rows through a gateway

Google's clients queue without limit, retry `Unavailable`, and gRPC's timeout counts from the gateway's read. A stream limit would only move that queue. So a lasting overload refuses reads at their headers, with `ResourceExhausted` (dfcf4b62). There are two signals:

- A connection that is read without a pause sends a ping, whose acknowledgment waits behind the requests. Reads are shed once it and the previous one have taken [90% of their timeout](bug-B2006-running-scan-of-ranges-is-shed.md); the table below was measured with [a quarter](bug-B982-burst-of-reads-is-shed.md).
- With many connections or slow servers, calls accumulate instead. Once 9,000 stay in progress while 20,000 succeed, reads are shed from 1,000 calls for a second. A stall completes no calls, so its callers still get `Unavailable`. A fixed limit of 1,000 failed a closed loop of 4,096 callers.

Google's Go client costs more than the gateway, so `gateway_frames` sends frames itself. The rows with `grpc.Server` are from a saturated machine, and the others are single runs on an idle one, with [the removed transport](gateway-speed.md#calls-that-run-to-completion).

| Gateway | Capacity, gets a second | Load | Goodput, % | p99 from 2 s after the load |
| --- | --- | --- | --- | --- |
| `grpc.Server`, before | 19,000 | 2 times | 15, 14 | 19 to 23 s |
| **`grpc.Server`, shedding** | 17,000 | 2 times | 47, 54, 39 | 4 to 5 ms |
| | | 5 times | **15** | **3.7 s** |
| Our own transport, shedding | 40,000 to 43,000 | 2 times | 75 | 9 ms |
| | | 5 times | 30 | 9 ms |
| The same, from Google's Go client on one connection | 10,600 | 2.1 times | **0** | 3.6 s |

**The target of 80% is missed.** Five times the capacity leaves that much only if a refusal costs under a twentieth of a get. Our transport's took about 1.2 µs, which would do, but its served gets cost twice as much as in the closed loop; the cause was not found. The rates of `grpc.Server` imply that its refusal costs a fifth of a get or more. Google's client reached only a quarter of the gateway's capacity, so its queue is probably its own, where no server can shed.

## Review

A reader who had written none of this found five cases that 0.5.0 served. Each has a test in simulated time that fails without its fix.

| Case | Before | Fix |
| --- | --- | --- |
| Write batches in a log that waits for a third machine | They filled the window that multi-gets shared, and those timed out, as in [H78](bug-H78-stalled-writes-block-large-reads.md) | Batches of reads have their own window |
| 400 long scans of one client | Another client's new scan waited 5 s, or failed with a shorter timeout | While at most four clients have begun work waiting, it stops only their own new work. With more, exempting the others would begin every scan of thousands of clients. |
| Stalls of 1.2 s every 3 s, at 30% of the capacity and a timeout of 2 s | 210 calls were refused early | An empty queue ends the evidence, unless the queue is shedding |
| A round trip of 600 ms | It counted as a backlog: 16 calls in flight, and 80% of 200 calls a second failed | A probe discounts up to an eighth of the timeout, between 0.3 and 1 s |
| Held calls that met a full send queue | They failed at once, as if shed | They are retried, as other calls are |

A crash or a silent server, while calls wait for windows, failed none of them and applied each write once.

A later review covered the turns of batches and uploads, the average rate of slow transfers and the gateway's shedding, and found [B982](bug-B982-burst-of-reads-is-shed.md). Fifteen pauses of a gateway, of 0.3 to 3 s and at most 35% of the timeout, failed none of 230,000 gets, with and without TLS. By its source, Google's Node client does retry `ResourceExhausted`. By reading only: a batch that is refused for its first turn has sent nothing, and a later refusal keeps each entry's outcome. Late rows of an upload wait without a timeout, but behind uploads that are asked to commit after 5 s and end after 30 s without a step. `StartMutate` skips the table check of a shared request id, but only the gateway makes such ids, and it does not call that method.

## Where a get waits beside batches

The gets' p99 was 244 to 569 ms beside batches at 1.5 times their capacity, all from one process. Three further streams located the wait: gets from another process, gets on other connections of the same process, and calls that send nothing. Single runs, with 64 clients and three servers on one to three cores; p99 in milliseconds:

| Load and code | Same connections | Other connections | No request | Other process |
| --- | --- | --- | --- | --- |
| Batches, 1.5 times; a core for each server, and a contended client | 229 | | | 13 |
| Batches, 1.5 times; two cores for the servers, two for the client | 64 | 53 | 37 | 22 |
| A batch allocates its entries after its turn, and a refused one has one error (b09c9f5c) | 40 | 48 | 19 | 19 |
| Multi-gets, 5 times, with that change; one core for the servers | 864 | 74 | 31 | 98 |
| A queued frame weighs about as much as a get (922737ea) | 88 | 68 | 30 | 78 |

- **Beside batches, the wait is in the client's process.** Thousands of waiting batches made each garbage collection last 100 to 170 ms, in every 0.7 s. The library's part of that heap is gone; the caller's mutations remain.
- **Beside multi-gets, it was in the socket.** A quantum read one frame, so the backlog never reached the limiter, whose wait the replies report.
- **Batches took seconds while the client shed load.** A wide window admitted dozens, which then waited for another server as begun work. A window now admits one more turn than it has calls in flight (0e3ebf72): the median fell from 661 to 548 ms, and the p99 stayed at 3 s, which is not traced. Three alternating runs showed no change of the goodput of multi-gets or aggregates. Treating those batches as new work instead gained nothing.

An otherwise idle virtual machine with 32 AMD EPYC cores ran six loads side by side on separate cores, in three alternating runs. The first has four servers with a core each, and two cores for the client and the coordinators. The others are `BenchmarkOverload`. fefa9752 also has other changes.

| | ab3b0656 | fefa9752 | Target |
| --- | --- | --- | --- |
| Get p99 beside batches at 1.5 times, ms | 527; 640; 531 | 228; 279; 238 | 50: **missed** |
| Get p99 beside batches at 5 times, ms | 622; 441; 97 | 29; 32; 31 | |
| Get p99 beside multi-gets at 5 times, ms | 2,680; 452; 504 | 268; 189; 116 | |
| Goodput of multi-gets, % | 68; 95; 82 | 74; 79; 89 | 80 |
| Of batches | 94; 78; 89 | 82; 83; 61 | 80 |
| Of counts | 80; 92; 89 | 74; 77; 95 | 80 |
| Of aggregates | 76; 81; 84 | 61; 53; 92 | 80 |
| Of scans | 100; 100; 100 | 98; 92; 88 | 80 |
| Calls pending 2 s after any of those loads | 343; 0; 6,284 | 0; 0; 0 | 0: met |

**Only scans reached 80% in every run.** The capacities differed by up to 40% between runs, probably because the loads disturbed each other: counts and aggregates completed about as many calls a second on both sides. One load at a time, on four cores of a busy machine, the later code gave 87 to 96% for multi-gets and 84 to 100% for aggregates in five runs, and 85 and 88% for batches. The first row's client is probably short of cores, by its cost of one core for 1,100 offered batches a second; its use was not recorded there.

Counts of 5,000 rows on two cores, a second, in three alternating runs: 2,708, 2,502 and 2,603 unflushed, against 1,507, 1,135 and 1,162 for 0.5.0. Flushed, they reach 3,816, 3,455 and 3,773 against 4,467, 3,940 and 3,961, which is 5 to 15% less.

## Wrong guesses

- I took a refusal for free. In a round-robin it used its connection's turn, so a connection whose first waiter was stale never got one.
- I expected the gateway's memory to bound its concurrency enough. It admits hundreds of scans, behind which the connection's reader got each call after its deadline.
- A closed loop of 512 callers is not the capacity for gets. On an idle machine the open loop achieved three times that, because held calls are pipelined.

## What remains

- A large frame that waits for memory delays the gets behind it on its connection.
- An overload too short to miss a deadline is served in full, so its own calls can outlast it by half their timeout. Without a deadline, 4 s at five times the capacity had 109% of goodput, but the p99 of later scans was **5.3 s**: in a client's queue with two turns a second, some miss their chance to pass. It was 22 s, after 6 s of load, while only the last 0.5 s counted as recent.
- Gets from disk and single writes that wait for the log shrink no window. Their queues are bounded by memory and by the log's 2 s.
