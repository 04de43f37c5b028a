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
