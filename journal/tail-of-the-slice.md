# The tail at ten times the load

**All three targets are missed, and `bench` now reports more slow reads than 0.6.0's did.** A client leaves most of its work for a failover until its poll's renewal, and a coordinator collects garbage ahead of a takeover. The servers' collections, the event loop and the generators' heap are unchanged: no variant gained reliably.

## Method

*Idle* is a virtual machine with 32 AMD EPYC cores and no other work. *Scaled* is eight cores of a busy one, with three generators at about the slice's rate for each. A temporary build wrote spans of 20 functions, each slow read, each collection, and each wait of over 5 ms in the event loop to shared memory, on one clock. `perf` sampled all cores beside it. To compare policies, each server collected every 1.6 to 1.8 s, in its own slot, and the variants took turns.

## The timeline

`national-slice.json --tls` at 9aad3b94, idle, in ms after the fault. The silences are of shorter runs, with ten readings a meter.

| Step | Two crashes | Three silences |
| --- | --- | --- |
| The fence begins | 1; 2 | 66; 46; 60 |
| The seals have answered | 3; 5 | 69; 50; 67 |
| The tail has three copies, and the activation begins | 9; 14 | 70; 52; 69 |
| It is committed | 15; 17 | 74; 54; 72 |
| The servers have the routes | 21; 20 | 76; 60; 76 |
| The last region is open | 21; 63 | 100; 73; 83 |
| The clients have the routes: median | 28; 29 | 86; 70; 86 |
| The last client | 44; 39 | 115; 94; 106 |
| Longest read | 48; 88 | 147; 105; 131 |

In each run, 10 to 15 generators fell over 8 ms behind while the routes arrived. Each then runs four threads on the servers' CPUs, and reads of all regions become slow.

## The clients

A profile of 429 clients (scaled) had 205 µs a client of added work. The routes took 41, the end of the poll's goroutine 30, resends 22, growing stacks 16, and timers and the scheduler most of the rest. A client needs almost none of that to route its next request.

- **A poll's routes stay beside the table's map** (ad8b4edc), and a request searches both. A server's regions are in nearly every chunk of that map, so each client had copied all of it. Lookups of bounds [must merge first](bug-W2720-range-delete-after-failover.md).
- **The poll ends when its renewal is due**, 50 ms to 1 s later, or at once if a request still waits. The routes are merged then.

| `BenchmarkFailoverUpdate`, one run | Before | After |
| --- | --- | --- |
| 133 of 532 regions | 20 µs | 10 |
| 133 of 8,000 | 130 µs and 136 KB | 18 and 9 |
| 667 of 4,000 | 110 µs | 43 |

With both, the same profile had 57 µs a client (one run each). The total work is unchanged, and only later. A client's first probe stays at 40 ms, although half of all clients probe during a silent machine's failover: tests of a silent rack bound that time.

## Collections

In the two calm runs, seven collections of servers had 95% of the calm slow reads: 175 and 680 before the crash, and 115 to 2,485 after it, when a server has 73,000 operations a second. The mark took 35 to 100 ms, and connections waited 10 to 18 ms in the loop's queue. The server had eight processors, and needs under four.

I suspected the loop's time slices. Once a backlog's workers have over half of the processors, all but one end after 1 ms, so that the runtime polls the other sockets. During a collection, a processor without work marks, and looks for work again only after 100 KB of scanning. So the loop would lose each processor for as long as it had used it.

| Slow reads of all collections; the worst one | Idle, one run, 9 or 10 collections each | Five cores, one hot server, two runs | Idle, six runs, about 48 each |
| --- | --- | --- | --- |
| As it is | 2,766; 1,803 | 7,262; 2,985 and 20,060; 4,735 | 11,167; 2,545 |
| No time slices | 28; 18 | 190; 90 and 11,050; 6,040 | 6,612; 1,550 |
| None, with workers limited so that a processor stays free (683e66a1) | | 8,780; 5,733 | |
| Workers yield instead of ending (b706c94a) | | 9,730; 2,421 in the second | 13,560; 4,345 |
| No added processors | 4,244; 2,659 | | |
| Twelve processors | 2,360; 583 | | |
| Idle workers keep their processors | 3,724; 1,853 | | |
| The runtime's periodic kind, without idle marking: eight processors; no added ones | 5,449; 4,008 and 6,492; 3,764 | | |

The first column seemed to confirm it, but its generators were collecting too. In the last, over half of the collections of each variant cost at most three slow reads, and a few decide the sum. Only the variant without slices was ahead in each series, and it was behind in four of the last six runs. It also leaves a saturated server's replication and lease to the runtime's poll of every 10 ms. So b2e610fb removed both committed designs. **What turns some collections into a burst is still unknown.** The linker refuses the private variable that starts the periodic kind, so that was only an experiment.

A `GOGC` of 200 would probably move all collections out of this benchmark's 60 s. I did not build it: a server whose cache is full collects at its memory limit, and would gain nothing.

The heap had about 460,000 objects: request ids 18%, memtable pages 15%, and most others of TLS connections. Half of the allocated bytes were segments of the block cache. Neither was changed.

A coordinator's heap is about 10 MB, and a takeover's own allocations started a collection: a mark of 14 ms of CPU time in one profile. It now reserves 32 MiB of headroom, so that it is collected ahead of need like a server. Four small takeovers met three collections before, and none after (b306caef, scaled). Its latency was not resolved, and it costs up to 32 MiB of resident garbage.

## The generators

With [owned rows](long-scans.md), each generator collected every 3.6 s instead of once a minute, and each mark covers the connections of 133 clients. The calm read p99 of the short run rose from 1.6–1.8 ms to 5.6 (idle, one calm run). f749b7d2 gave local generators the 2 GiB of remote ones, and the final comparison had it. They then did not collect in three runs of 18 s. But it gained nothing in a direct comparison, and the commit with this table removed it. These are three alternating runs of 98e5f19a for 6 s with a crash (idle, ten readings a meter; * over 7 CPU-seconds withheld):

| Rows; heap | Calm read p99, ms | Calm slow reads | Longest read at the crash, ms |
| --- | --- | --- | --- |
| Reused; 256 MiB, as in 0.6.0 | 105*; 2.5; 3.2 | 458,661*; 0; 48 | 173*; 46; 42 |
| Owned; 256 MiB | 5.0; 4.3; 4.4 | 573; 365; 1,414 | 37; 49; 44 |
| Owned; 2 GiB | 11.4*; 5.1; 3.0 | 10,754*; 1,269; 318 | 197*; 50; 36 |

So the added calm slow reads come with owned rows, and not only from their collections. **No run resolves a gain of the clients' change in the longest read.**

## The run with a calm p99 of 12 ms

It was the host in the runs that were traced, but [not in every later one](#the-final-comparison). In the first, the p99 was 15 ms and the host withheld 46 CPU-seconds, against 1 and 2 in the others. Its bursts lasted 300 to 800 ms on all servers and generators at once, mostly without a collection, and the servers' profile was the usual one. A mean of 0.8 cores hides that they are withheld in a few seconds, in which the machine cannot keep up.

I suspected first touches of the virtual machine's memory, because the first run is often the worst. But after 113 GB had been touched in advance, the next four runs had 6 to 166 CPU-seconds withheld, over 13 minutes, and only the last two were calm. On another machine all six runs had 22 to 113. **Compare no run whose `stolen_cpu_seconds` exceeds about 5.**

## The final comparison

Idle, three alternating runs, each side with its own generator. **Those of 0.6.0 reuse rows and the later ones own them**, so this does not compare the servers. The silence is of a shorter run, with ten readings a meter. No request failed, no reply was wrong, and no server was fenced falsely. The host withheld 170 and 12 CPU-seconds in the runs marked *, and at most 3 in the others.

| | c0b3fd3d | 98e5f19a | Target |
| --- | --- | --- | --- |
| Slow reads of 10 million | 1,965,144*; 14,260; 6,740 | 392,189; 29,464; 52,539 | A quarter: **missed** |
| In calm bursts of one server | 16,420*; 7,845; 2,749 | 4,900; 5,378; 6,390 | |
| Of one generator | 991*; 276; 178 | 14,452; 13,211; 16,255 | |
| In other calm bursts | 1,872,580*; 10; 6 | 342,922; 5,466; 26,030 | |
| Calm read p99, ms | 165*; 2.3; 1.9 | 33.5; 4.1; 6.2 | |
| Generators' cores | 12.0*; 10.9; 10.6 | 13.0; 11.6; 11.8 | |
| Longest read at the crash, ms | 148*; 61; 36 | 91; 47; 50 | 20: **missed** |
| With a silent machine | 227*; 163; 106 | 149; 240; 144 | 100: **missed** |

Nearly all added slow reads are calm ones, outside the bursts of servers. The first run of 98e5f19a had them although its host withheld only 1 CPU-second, so withheld time does not explain every bad run. It was not traced.

## With reused rows on both sides

Idle, three alternating runs. The second column is 3e40b143 with 80638d7a reverted, so that only the servers and the client differ. The host withheld 5.7 CPU-seconds in the first run, and at most 2.2 in the others. No request failed, and no reply was wrong.

| | c0b3fd3d | 3e40b143 |
| --- | --- | --- |
| Slow reads of 10 million | 28,043; 8,023; 3,256 | 5,571; 3,234; 6,554 |
| Calm read p99, ms | 2.6; 1.6; 1.4 | 1.7; 1.6; 1.8 |
| Calm append p99, ms | 12.5; 10.0; 9.3 | 10.8; 10.7; 10.6 |
| Longest read at the crash, ms | 49; 43; 37 | 35; 34; 47 |
| Servers' CPU-seconds | 744; 692; 673 | 704; 698; 714 |

The ranges overlap in every row, so this shows neither a gain nor a loss. The added slow reads of the previous table come from the owned rows.

## What stands in the way

Six crashes after the change of the clients, idle, with 12 readings a meter. The generators of the first, third and fifth reused rows. The host withheld 5 and 7 CPU-seconds in the first two, and under 1 in the others.

| ms after the crash | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| The activation is committed | 13 | 16 | 20 | 11 | 10 | 13 |
| The servers have the routes | 20 | 19 | 24 | 15 | 13 | 21 |
| The last region is open | 32 | 55 | 25 | 51 | 21 | 18 |
| The last client has the routes | 50 | 38 | 41 | 48 | 32 | 34 |
| Longest read | 49 | 63 | 43 | 76 | 35 | 58 |
| Slow reads of the first 150 ms | 9,844 | 4,777 | 1,471 | 16,771 | 1,247 | 9,082 |

- **20 ms at a crash.** The servers have the routes only after 13 to 24 ms. The tail's copy and the activation sync one after the other, on a disk that also has four loaded journals. The last client follows 13 to 33 ms later: a generator still has 133 answers and their resends for one thread.
- **Promotions lose a race.** They begin 2 to 3 ms before the routes arrive, and then share the run queue with 667 answers to polls. In execution traces nearly all their waiting was for the read of the log, which passes several goroutines on two servers. In the fourth run, two successors also collected. Announcing the plan before the tail's copy would give them 3 to 11 ms more; I did not build it.
- **A quarter of the slow reads.** The failed server's regions alone have about 420 for each 10 ms of the outage beyond the first. Above that, a survivor's backlog of 20 to 40 ms can last for 200 ms, as in the last run, which had no collection and no late region. It follows the generators' added threads, which share the servers' CPUs, but that was not shown to be the cause.
- **100 ms with a silent machine.** The routes are out after 60 to 76 ms, and the rest is as at a crash, with three times the resends.

