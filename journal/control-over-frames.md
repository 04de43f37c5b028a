# Control messages use frames, not gRPC

**Decision.** Calls between nodes are protobuf messages in the same frames as data. Only the Bigtable API uses gRPC. Socket options, not pings, bound the recovery of a connection after a partition.

## Problem

At 1,000 servers and one heartbeat each 150 ms, a coordinator answers 6,700 heartbeats a second, besides manifest commits and catalog polls. The first design sent these over gRPC, and only data over frames.

## Options

**gRPC.** A unary echo over 4,000 connections at 5,000 requests a second cost the server 155 µs of CPU with two processors, in a measurement made before this code existed. At 6,700 a second that is a whole core for heartbeats. It would also need a second port or a multiplexer, a second TLS set-up, and its own rules for reconnecting, whose back-off hides the refused dial that detects a dead process.

**Protobuf inside frames (chosen).** An inline echo at that rate costs [41 µs](rpc-read-path.md). A handler with its own goroutine costs more, which was not measured. `rpc.Procedure` adds typed calls in 50 lines. Every connection between nodes is set up in one place, so TLS, the in-memory network and fault injection cover all of them. We give up streams and generated stubs; long polls and chunked transfers replace the streams.

gRPC remains for the Bigtable API.

## Recovery after a partition

TCP doubles its retransmission interval, so a connection stays stalled for about as long again as the partition lasted. An application-level ping was rejected without a run: it cannot tell a lost packet from a busy process, and would cause reconnections under overload. Instead the socket caps the interval at 1 s (`TCP_RTO_MAX_MS`, Linux 6.15), fails after 3 s without an acknowledgment (`TCP_USER_TIMEOUT`), and a dial starts again every second.

Time from the end of a partition to the first reply, with packets dropped in a network namespace on Linux 7.3 (one run, shared machine):

| partition | default sockets | ours |
| --- | --- | --- |
| 1.7 s | 1.5 s | 0.9 s |
| 3.5 s | 3.2 s | 0.8 s |
| 7.2 s | 6.0 s | 0.2 s |
| 14 s | 12.6 s | 0.3 s |

Older kernels have only the last two measures. By the retransmission schedule their worst case is about 1.6 s.
