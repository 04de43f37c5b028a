# Refusing reads before gRPC parses them

**Decision.** A gateway decides on a read when its HEADERS frame arrives, below `grpc.Server`, and counts its open calls there. This replaces the refusal in gRPC's tap handle.

## Problem

[Goodput was 32 to 38%](goodput.md#single-rows-through-a-gateway) at twice the capacity for gets, and 15% at five times. Profiles of the core that the gateway shared with its servers showed three causes. A get cost 63 µs there.

| Cause | Evidence |
| --- | --- |
| A refusal cost about 17 µs, so five times the capacity left nothing. | gRPC's reader had 32% of the core at twice the capacity. Before the tap handle it builds the stream, a map of headers and a context with a timer. It does not cancel that context after a refusal, so without a deadline the context stayed until its connection closed. |
| The handlers counted the calls, and so missed goroutines that had not run yet. | With 256 connections instead of 4, no read was shed: goodput was 0% at five times, even with cheap refusals. The calls beyond 10,000 got `Unavailable` from their handlers. |
| Beyond the stream workers, each call grew its stack in steps. | 15% of the core was in `morestack`. |

## Options

| Option | Assessment |
| --- | --- |
| A limit of streams | On paper: gRPC's clients queue in arrival order, so each call would start at its deadline. |
| [A transport of our own](gateway-speed.md#calls-that-run-to-completion) | It was removed twice, for its 1,100 lines of protocol. |
| Decode each header block, drop the refused ones, and encode the others again | On paper: every call pays for an encoder and depends on it, and a small block can expand 4,000-fold. |
| A reset with `ENHANCE_YOUR_CALM` instead of a status | It is 13 bytes, but has no message of ours. |
| **Follow the HPACK table, and merge the refused blocks into one invalid frame** (chosen) | gRPC decodes that frame without keeping a field, and resets its stream. The bytes of served calls are unchanged, and flow control stays with gRPC. |

Google's Python, Node and Java clients each sent 2,000 gets, 100 at a time, to a build that refused two thirds. Each got its row, or `ResourceExhausted` with the message.

## Single-row writes

They all timed out before. Their headers do not show whether an earlier attempt has applied, so a shed `MutateRow` gets `Unknown`. `Unavailable` would be safe too, but the clients repeat it until the deadline. An attempt with a cookie has begun, and passes. Writes are shed only on evidence of their own, which counts from a second after reads were first shed, so an excess of reads should not fail them. That mix was not measured.

## Each change

Single runs of `BenchmarkOverload/gateway_frames` at five times the capacity, on four cores of a busy machine. The same code varied between 60 and 78%, so the profiles show more than the goodput does.

| Change | Effect |
| --- | --- |
| The refusal below gRPC (5e1323ad) | 64% at two and at five times. The filter takes 6 to 9% of the core, at 65,000 refusals a second. |
| A handler grows its stack once, to 16 KiB | `morestack` fell from 15 to 4%. A growth to 8 KiB left 11%. |
| Open calls are counted at their frames | With 256 connections, 54% instead of 0. The count now [ends with the handler](bug-H1302-stopped-caller-fills-gateway.md). |
| Shedding lasts 5 s instead of 1, before the calls may accumulate again | 61% with 1 s, and 84% without an end. A closed loop of over 1,000 callers needs that end. |
| Shedding from 250 calls instead of 1,000 (not kept) | 40%: shorter passes over the connections need more system calls |
| Refusals by the gateway's own client count as turnover (c40ab6ad) | Two runs with 256 and 1,000 connections had stayed at 2%. In another, that client refused calls while 10,000 were in progress, so shedding began late. No later run was below 37%, which does not prove this cause. |
| A pause between the reads of a connection with few refusals (d0600588, removed in de7332a0) | System calls fell from 20 to 15%. With 1,000 connections at three times, goodput was 60, 37 and 44% with it, and 52, 56 and 67% without. |

## Result

A virtual machine with 32 AMD EPYC cores ran six loads side by side, three times. Each gateway shared one core with its servers. Goodput is in % of the capacity.

| Load | de7332a0 | Before, and fe91bbe3, in alternating runs beside 1,000 native calls a second on that core |
| --- | --- | --- |
| Gets, twice the capacity | 93; 50; 81 | 30, and 33 |
| Gets, five times | 81; 52; 77 | 0; 22, and 35; 47; 19 |
| The same on 256 connections | 75, at 2.6 times; 79; 88 | 0; 0; 0, and 2 |
| Single-row writes, 3.5 to 5 times | 72; 78; 61 | 29; 0; 40, and 61; 32; 54 |
| Calls pending 2 s after the load | None | Up to 311,000, and none |

The last column lacks the runs that failed. The probable cause, which one local run showed, was a bug of the benchmark: its second process added a cell to a row that the gets check.

**The target of 80% is missed** in eight of these twelve runs. The capacity itself varied from 10,900 to 18,400 gets a second, while five times the capacity left 9,000 to 11,300. The closed loops now have the timeout of the load, which lowers the capacity that earlier figures were divided by.

What stands in the way: a refusal still decodes its headers twice, and costs 2 to 4 µs in all, so four refusals take 13 to 25% of a get. With 1,000 connections it also has its own system calls. `CheckAndMutateRow` and `ReadModifyWriteRow` are not shed.
