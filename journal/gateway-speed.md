# The main workload through gateways

**Decision.** A gateway uses `grpc.Server` over raw socket calls. It fits `GOMAXPROCS` to its load, with at least 4, and acknowledges its callers'
pings 250 ms late. The outage is about the native one. **The target of a read p99 within 1 ms of the native one is missed**, mostly by
gRPC at both ends. [A transport of our own](#a-grpc-transport-of-our-own) closed a part of the gap, and was removed. So was
[a second one](#calls-that-run-to-completion), which missed **the target of half the CPU time**.

## Method

`bench --api bigtable` with the rates and data of `kobalt-tenth.json`, shortened to about 20 s, with one kill and one frozen server. Four generators
with 100 of Google's Go clients each have a gateway each. They and the six servers share one otherwise idle machine with 32 vCPUs (AMD EPYC).
No reply was wrong in the runs with faults.

## Steps

One run each, so small differences mean nothing. The host withheld 0.9 cores in the first run and 0.4 in the second.

| Gateway | Calm read p50; p99, ms | Gateways' cores |
| --- | --- | --- |
| 32 processors | 2.3; 16.8 | 10.2 |
| Following the load, at least 2 | 1.5; 11.7 | 6.9 |
| At least 4 | 1.3; 8.9 | 7.3 |
| At least 2, and `GOGC=2000` in gateways and generators | 1.4; 11.5 | 7.2 |
| At least 4, and late acknowledgments (a later commit, three runs) | 1.1; 5.0–5.6 | 7.2–7.3 |

- The first profile had 38% of a gateway's time in the scheduler, whose threads searched idle processors for work. It fell to 14%.
- gRPC's Go client pings after each reply unless a ping is outstanding, to size its window. On a lightly used connection that doubles the round
  trips. With late acknowledgments, writes per request fell from 2.2 to 1.3 in both caller and gateway, and reads from 4.2 to 2.5. The
  gateways' cores did not fall measurably at the full rate.
- Wrong guess: the collector. It is not among the gateway's significant costs in the profile.
- Only writing with raw system calls gained nothing that could be told from noise. Neither did a minimum of one processor.

## Result with Google's client

Three alternating runs:

| | Native | Through gateways |
| --- | --- | --- |
| Calm read p99, ms | 1.27, 1.02, 0.84 | 4.99, 5.22, 5.60 |
| Echo p99, ms | 1.58, 1.04, 0.79, to the owner | 3.65, 4.00, 4.64, only to the gateway |
| Generator lag p99, ms | 0.07, 0.07, 0.17 | 1.47, 1.59, 1.66 |
| Longest read after the kill, ms | 250, 43, 44 | 95, 141, 144 |
| Longest read after the freeze, ms | 256, 138, 128 | 142, 144, 149 |

In the earlier runs of the steps, the longest read after the kill was 62 ms natively and 43–60 ms through gateways.

A read takes 1.0–1.3 ms longer at p99 than an empty call, which is about the native read. The rest precedes the gateway's own code. Google's
client takes 280 µs of CPU per request and the gateway 220 µs, each with about five thread wakeups, because gRPC passes every call between a reader,
a handler and a writer goroutine. The native generators also busy-wait on reserved CPUs, which a blocking client cannot.

## Whose time it is

One run each of 5 s at ce58265, with Google's client, on an otherwise idle machine. The empty call ends at the gateway, and includes the generator's lag.

| Load | Get p50; p99, ms | Empty call | Generator lag p99 |
| --- | --- | --- | --- |
| Native, 33,000 a second | 0.23; 0.83 | | 0.17 |
| One gateway, 1,650 a second | 0.97; 2.01 | 0.61; 1.19 | 0.45 |
| One gateway, 8,250 a second | 0.94; 3.47 | 0.61; 1.98 | 0.64 |
| The same without scans | 0.90; 3.01 | 0.59; 1.75 | 0.61 |

So even a nearly idle machine misses the target, and scans are not the cause. With four gateways, the processes keep 19 cores busy instead of 9. In
eight such runs the host withheld 1.1 to 8.7 cores, and the p99 was 11 to 313 ms. Those varied the collector and the processors, and showed nothing.

In a profile, the generator's time was 25% scheduler, 17% gRPC's writer and 11% its reader. The gateway's was 25% scheduler and monitor thread, 19%
gRPC's reader, 14% its writer and 34% handlers, a quarter of which is their system call to a server. A scanned row costs the caller 6.7 µs, mostly to decode
its chunks, and the gateway 1.2.

## Raw socket calls

An ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs. Reads must avoid it as well as writes (632b6ff). A gateway at
2,640 calls a second then took 1.17, 1.12 and 0.95 cores against 1.34, 1.29 and 1.05, side by side on a shared machine. Sixteen stream workers instead
of 256, for warmer stacks, changed nothing.

## A gRPC transport of our own

cd0f98a served gRPC over the framer and HPACK coder of x/net, in 1,040 lines that replaced 400. A handler wrote its own reply and trailers in one system
call, and only the needed headers were kept. It passed the gateway's tests, `verify`, and programs in Go, Java, Python and Node.

One gateway at 8,250 calls a second, with Google's client; three alternating runs of 4 s on an idle machine. The host withheld 0.3 to 1.2 cores in four of the 18.

| Transport | Least processors | Get p50, ms | Get p99 | Empty call p99 | Gateway's cores |
| --- | --- | --- | --- | --- | --- |
| `grpc.Server`, raw calls (kept) | 4 | 0.86–0.96 | 2.9–4.1 | 1.9–3.0 | 1.85–1.97 |
| | 2 | 0.96–1.01 | 3.7–4.4 | 2.4–3.6 | 1.45–1.84 |
| | 1 | 0.92–1.25 | 3.1–5.3 | 1.7–4.2 | 1.47–1.82 |
| Our own | 4 | 0.78–0.95 | 2.3–4.3 | 1.4–3.3 | 1.52–1.63 |
| | 2 | 0.76–0.87 | 2.2–2.9 | 1.4–2.2 | 1.12–1.21 |
| | 1 | 0.78–0.85 | 2.6–3.4 | 1.5–1.7 | 1.16–1.29 |

Each at its best, ours saved two fifths of the CPU time and about 1 ms at p99. It still missed the target of 1.8 ms: the caller's gRPC and the generator's
lag remain. I had expected half of the CPU time from the transport alone, and the first version gave 8%. The rest came from raw calls and fewer idle processors.

2cff0cd removed it. The protocol is not this project's subject, and a maintained library answers for it towards every client. One incompatibility, a
limit on the length of headers, had already needed a fix (629f4cb).

At 1,650 calls a second, `grpc.Server` took 0.34 cores with a minimum of one processor and 0.58 with four, at the same median (shared machine, one run
each). A minimum that depends on the load would save that, but no latency, and was not built.

## Calls that run to completion

Release 0.6.0 tried the transport again, with the goal of half of 0.5.0's CPU time. **It reached 56%.** It was to be kept only at half, since it adds about 1,100 lines of a protocol that is not our subject. a187e662 is its last state, and aa9e6f15 removed it.

The transport (01d35bdc) is that of cd0f98a, with the pings of the resend records, TLS, gzip and a drain in two steps. The goroutine that reads a connection decodes a small `ReadRows` or `MutateRow`, and calls `StartGet` or `StartMutate`. The native reply's callback writes headers, message and trailers at once. A cookie handshake is answered by the reader. A call that would block continues on a goroutine, with the same code.

`StartMutate` does not check the table of a shared request id, as `Mutate` does. Only this path needed that, and a test found it.

It passed the gateway's tests, `.ci/clients`, `.ci/examples`, reads and writes of 12 MiB by Python and Node, and 517,000 fuzzed frame sequences.

### Result

`kobalt-tenth.json --api bigtable` with 30,000 meters, for 5 s without faults. Three alternating runs on an idle machine with 32 AMD EPYC cores; the host withheld up to 1.1. Only the later writes have a handshake.

| Gateway | Cores | µs a call | Get p50; p99, ms | Append p99, ms |
| --- | --- | --- | --- | --- |
| 0.5.0 | 8.56, 8.49, 8.37 | 257 | 1.2; 6.3 | 12.0–12.8 |
| 7a3fbb4c, at least 4 processors | 5.81, 5.75, 5.80 | 175 | 0.8–0.9; 2.9–3.7 | 7.0–8.3 |
| The same, at least 2, as in a187e662 | 4.76, 4.83, 4.60 | 143 | 0.8–1.0; 3.2–5.3 | 7.4–10.0 |

### Each change

One gateway on two cores of a saturated Xeon machine, at a quarter of those rates. Each figure is its CPU time over that of `grpc.Server` in a neighboring run, so differences under 0.05 mean nothing.

| Change, on top of the previous ones | Ratio | Runs |
| --- | --- | --- |
| The transport, with a goroutine for each call | 0.82 | 1 |
| Gets, first rows, handshakes and writes with a cookie run inline | 0.79, while profiled | 1 |
| One timer for a connection's deadlines, reply headers encoded once, late acknowledgments in another write | 0.64–0.72 | 4 |
| A decoder for writes of cells (7a3fbb4c) | 0.57–0.59 | 3 |
| At least 2 processors | 0.89–0.99 of the previous | 3 |
| The same with only single-row reads | 0.52–0.54 | 3 |
| A decoder for gets, not committed; only reads | 0.53–0.54 | 3 |
| At least 1 processor, not committed; only reads | 0.54–0.61 | 3 |
| That decoder, headers without a map, pooled readers, and no context for a write, which would be unsafe; not committed | 0.52–0.59, against 0.58–0.60 | 3 |

### The floor

A call is two reads, two writes and two wakeups, and a handshake half as much again. In the profile of the inline version, system calls took a third of the time and the scheduler a sixth, with some overlap: about 55 of 128 µs. The rest is flat. Protobuf had 8%, allocation 9%, HPACK 8%, contexts 4% and scans 3%, and no function of ours had 1% by itself.

I had expected the handoffs to be most of the cost. But the same get costs about 25 µs with its server in a closed loop, and creating a context took 2.7 µs in that profile. I infer that each wakeup finds cold caches, so the time follows the amount of code on the path. Half would need a shorter path still, or one thread for both sockets.

## What linking Google's client costs

It imports xDS with Envoy's messages, for DirectPath, and the Cloud Monitoring exporter. Each process runs their initializers.
These are three idle supervisors of a local cluster, for each build:

| Build | Binary, MB | Private memory, MiB | Resident pages of the binary, MiB |
| --- | --- | --- | --- |
| Default | 96.7 | 7.4–8.0 | 38.8–40.0 |
| `-tags disable_grpc_modules`, which drops DirectPath | 83.3 | 6.5–6.6 | 34.2–34.7 |
| Without the client | 69.4 | 6.1 | 30.3–30.4 |

So of 11 MiB more RSS, under 2 MiB is a process's own. The rest is clean, and shared by the processes of a machine.

At first it stayed, since the generated stubs do not measure all that a user's program pays. But the client is only a tenth to a sixth of a generator's
CPU time, and Java and Python programs do not use it. `bench` now uses the stubs, as `verify` does (a004b9d), and the binary has 70 MB. **Its later
figures are therefore not comparable with those of Google's client.** A second binary would have needed a second installation.

## The same runs in full

`regiondb bench --api bigtable --workload workloads/kobalt-tenth.json --echo-fraction 0.03` sends 33,000 requests a second through four
gateways. These are the ranges of three runs, shortened to 19 s, with a killed and a frozen server. All processes shared an idle machine with 32 vCPUs (AMD EPYC).

| | Native client | Google's Go client |
| --- | --- | --- |
| Calm read p50; p99 | 0.2; 0.8–1.3 ms | 1.1; 5.0–5.6 ms |
| p99 of an empty call to the gateway | | 3.6–4.6 ms |
| Calm write p99 | 4.1–5.3 ms | 8.3–8.8 ms |
| Median scan | 2.5–4.0 ms | 39 ms |
| Longest read after the kill; the freeze | 43–250; 128–256 ms | 95–144; 142–149 ms |
| Cores of servers; gateways | 4.2–4.5; none | 4.4–4.5; 7.2–7.3 |

## The runs with the stubs

At 26ca1b8 on the idle machine: the rates and regions of `kobalt-tenth.json` on 1.2 million rows, for 10 s. Three alternating runs had no wrong reply and no failed request.

| | Native client | Four gateways |
| --- | --- | --- |
| Calm read p50; p99, ms | 0.20; 0.76–0.85 | 0.92–0.94; 3.33–3.73 |
| Echo p99, ms | 0.73–0.81, to the owner | 2.32–2.83, only to the gateway |
| Generator lag p99, ms | 0.06–0.14 | 0.86–0.92 |
| Calm append p99, ms | 3.9–4.4 | 6.6–7.1 |
| Median scan, ms | 2.7–2.9 | 23–27 |
| Longest read with a silent machine, ms | 88–99 | 106–112 |
| Cores of servers; gateways; generators | 4.0–4.1; none; 4.4–4.5 | 4.3–4.5; 7.3–7.4; 8.4–8.5 |

The p99 is below the earlier 5.0–5.6 ms, but the generator, the data and the host differ, so that shows no gain of the gateway. Its cores are the same
as before: the raw socket calls pay only at a lower load.

These runs froze a server exactly at the end of the crash's window of 5 s. Requests in flight then counted for the crash, whose longest read seemed to be
85–112 ms against 28–34. The earlier runs may have had that flaw too. With only the crash, at a quarter of the rate on a shared machine, three alternating
runs gave 35–46 ms through a gateway and 37–57 natively.
