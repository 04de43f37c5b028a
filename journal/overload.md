# Overload

**Decision.** In a backlog, all client connections wait in a FIFO queue outside the runtime's run queue, which admits 16 KiB of requests per pass. The Go client keeps the excess unsent. A server that waits for cores, as its peers do, is busy and not slow. [The second collapse](#a-second-collapse-on-one-core) led to all three.

## Problem

Overload of the servers alone had never been measured, because on one machine the generators starve first. `workloads/overload.json` sends 198,000 operations a second for 10 s, and then 33,000, to six servers and three coordinators that share four cores:

```sh
eval "$(taskset -c 0-3 regiondb cluster up --dir cluster --servers 6 --direct)"
taskset -c 4-31 regiondb bench --cluster "$REGIONDB_CLUSTER" --workload workloads/overload.json --generators 16
```

The cluster collapsed, and stayed collapsed after the burst. No reply was wrong, but writes fell to a few thousand a second and 390,000 operations timed out.

## Cause

A profile showed 45% of the servers' CPU in writes that the log refused. The loop was:

1. Each of 400 connections had a backlog, and its goroutine handled 64 KiB at a time, until the runtime preempted it after 10 ms. One pass over the run queue took seconds.
2. The goroutines of replication waited in the same queue, several times for each batch. The log's oldest record passed 2 s, and the log refused writes.
3. Clients repeated every refused write within 250 ms, and each refusal took its own system call. That kept the backlog.

## Options

Local runs on a shared machine, one each unless stated. Each row includes the rows above it.

| Change | Gets a second in the burst | Appends a second in the burst | Failed | After the burst |
| --- | --- | --- | --- | --- |
| None | 66,000–116,000 | 0–17,000 | 392,451 | no recovery in 10 s |
| Backoff up to 2 s after a refusal; refusals of one read share a write | 16,000–89,000 | 1,000–10,000 | 0 | no recovery in 10 s |
| A connection yields after 2 KiB (two runs) | 68,000–130,000 | 2,000–35,000 | 0 | reads in 4 to 10 s or more, writes not; one false failover |
| Detached replies wait for a yielding connection's next turn | 72,000–138,000 | 8,000–30,000 | 0 | no recovery; one false failover |
| **At most four connections yield at once; the others are parked** (two runs) | 100,000–123,000 | 10,000–89,000 | 0 | normal in 2 s |

I expected the longer backoff to be enough. It only ended the timeouts.

Yielding alone left about 400 goroutines in the run queue, and a pass took 80 to 280 ms. An execution trace showed why that hurt writes: a goroutine that was preempted with a region's or the log's mutex locked waited a whole pass, and the goroutine that delivers the log's results spent 2.3 of 3 s on those mutexes. The two false failovers were not traced; a log record older than 5 s, which counts as an impairment, is the likely cause.

Parking the connections on a semaphore keeps the run queue short. The slot is held only across the yield, so it limits no parallelism and a slow peer cannot hold it. The gain of collecting detached replies was not shown by itself, and was not measured again beside the semaphore.

A connection without a backlog never yields, so a calm server does no extra work. A large frame is still read in large pieces.

| Not built | Reason |
| --- | --- |
| Refusing reads early | A refusal costs as much as a cached get, because both are mostly TCP. |
| A retry budget or a window for each server in the client | The backlog waits in socket buffers at no cost, and a pipelined request costs half as much as a single one. |

## Result

An otherwise idle machine with 32 AMD EPYC cores, three alternating runs.

| | 22a2969 | 3071057 |
| --- | --- | --- |
| Operations a second in the burst, mean | 106,000–128,000 | 189,000–191,000 |
| Read p99 of the run, s | 7.4–15.9 | 0.9–1.6 |
| Failed operations | 374,468–487,703 | 0 |
| Get p99 from 1 to 2 s after the burst, ms | 8,400–15,300 | 3–5 |
| Wrong replies, false failovers | 0 | 0 |

One local run of the final code, 6abeb78, had no failed operation or false failover, and a read p99 of 2.1 s. With half the cores, servers lost their leases until 259c224, and can still be fenced for a lagging log; the [promise check](promise-check.md) has those runs.

The longer backoff had a cost that I missed: a large batch that met refusals while it progressed waited 2 s for each round, and timed out. The [promise check](promise-check.md) found it.

## Coalescing a client's requests

A burst of 20,000 `StartGet` calls from one goroutine takes 430 to 460 ms, nearly all of it one `sendto` each. Handing the write to another goroutine behind 64 unanswered calls gave 360 to 520 ms: the servers keep up, so the threshold is never reached. A threshold low enough to be reached would add a wake-up to ordinary concurrent calls. `MultiGet` and `MutateBatch` serve that case. Added in a2072cb, removed in 34c2d2a.

## A second collapse, on one core

The same workload at `--rate-scale 0.15` has bursts of 30,000 operations a second. With the nodes and the relay on one core, it failed in its second burst: a server was fenced for a stuck log, two for slow disks although the disk was idle, and five for silence.

| Cause | Change |
| --- | --- |
| Only a connection with over 2 KiB of requests yielded. At 12 requests a second each, 400 connections stay below that until one pass over the run queue takes over 2 s, and a log record needs five passes. | Every 256th turn yields, and while one goroutine yields, all others queue behind it (24be783). Requests that waited for a region or the lease do too. |
| Four turns a pass left clients little of a processor that had other work. This was my first version. | A pass admits 16 KiB of requests, estimated from each connection's last read: 125 small turns or 7 full ones (9f9ae15). |
| A server with an eighth of a core did not look busy. | Probes report the [time in the kernel's run queue](slow-machines.md#waiting-for-cores). |
| Expired requests were served, and made the later ones expire. My reason against a window, above, holds only for bursts shorter than the timeout. | A connection with 16 unanswered calls sends a probe. While probes take over 1 s, further calls back off unsent (db2c36d). |
| Behind a backlog of over 5 s, a request took the connection for dead, and the new one waited at the end. | After a late or missing reply, the limit is 20 s for a minute (3c07c24). Limiting the rate of replacements (b182536) still allowed a first wave of them. |

Data requests then carried no deadline. [Windows and deadlines](goodput.md) have since replaced that refusal in the client.

One run each with six servers and 400 clients, on shared virtual machines whose speed varies.

| Load and cores | Code | Result |
| --- | --- | --- |
| 30,000 a second for 10 s of every 35; one core | Before | Five fences and over 60,000 timeouts in 150 s; read p99 30 s |
| | 24be783 | No fence or failure in 180 s; read p99 0.2–2.4 s in the bursts |
| The same, every 60 s | Four turns a pass | Read p99 up to 16.5 s in three bursts |
| | 16 KiB a pass | 0.2–2.6 s in seven bursts |
| Every 35 s, with a server killed in the first burst | b182536 | Regions reassigned in 1.5 s; no other fence, no failure |
| Every 35 s, with most reads on one meter | b182536 | No fence; the generator dropped 16,008 requests at its own limit |
| 38,000 writes a second for 10 s of every 35; one core | db2c36d, with a backoff from 1 ms | 22,000–29,000 served; no fence or failure |
| 139,000 a second for 10 s; two cores | Final | 111,000–125,000 served; drained within 5 s; no fence or failure |
| 158,000 a second for 10 s; four cores | Final | All served; read p99 0.14–0.33 s |
| 12,000 a second for 75 s; one core beside 20 busy loops, so 3% of a core for each node | 9f9ae15 | Goodput near zero from 30 s on; no fence |
| | b182536, at 60 s; two runs | Goodput near zero for 5 s and for longer; **two fences for silence** in the latter |
| | 3c07c24 | 3,800 to 9,000 a second succeeded throughout; no fence in the 65 s observed |
| Twice the capacity of one simulated connection for 5 minutes; timeout 10 s | Without and with the client's limit | 7% and over 90% of the capacity succeed |

### What remains

- Accepts and handshakes take no turns. They are the probable cause of the two fences, which were not traced.
- Each writer still switches its log segment about every 6 s, because the lag timeout decays until scheduling noise exceeds it. A switch costs one metastore write.
- A waiting request has a goroutine and retries every 2 s. A single-threaded generator with tens of thousands of them falls behind and ends the run, which cut the runs on one core at 50,000 to 80,000 a second short.
