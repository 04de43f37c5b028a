# The cost of one unbatched request

**Decision.** Each connection has one goroutine, which reads once per request with a raw system call. Epoll loops saved too little and were removed. Since 0.6.0 the client port has [an event loop](event-loops.md) on Linux.

## Problem

4,000 clients send about one request a second on each connection, so nothing pipelines. A cached get takes a few microseconds in the engine; the rest of its cost is system calls and the scheduler.

## Method

`go run ./internal/rpc/echobench -rate R -procs P` (last in commit 79db94f): two processes on loopback, 4,000 connections, Poisson arrivals, a 40-byte request and a 200-byte reply, 1.2 s a case. The machine was an otherwise idle virtual one with 32 AMD EPYC cores. P is the server's GOMAXPROCS. Figures are server CPU in microseconds per request, as median (range) of three alternating runs.

| reader | P | 5,000/s | 40,000/s | 100,000/s |
| --- | --- | --- | --- | --- |
| 1. goroutine, blocking `Read` | 2 | 75 (64–78) | 33.0 (32.0–33.8) | 19.3 (19.0–19.4) |
| | 4 | 78 (76–82) | 43.8 (41.8–45.9) | 27.3 (27.0–27.5) |
| **2. goroutine, one raw read** | 1 | 33 (33–37) | 23.0 (22.5–23.2) | overloaded |
| | 2 | 41 (40–45) | 26.7 (26.0–26.9) | 18.8 (18.6–18.9) |
| | 4 | 48 (48–49) | 36.3 (35.9–36.4) | 23.8 (23.5–24.8) |
| | 32 | 51 (50–52) | 84 (84–86) | 61 (59–63) |
| 3. epoll loops, blocking system call | 2 | 87 (87–88) | 31.5 (30.7–31.9) | 18.3 (17.7–19.1) |
| 4. epoll loops, parked in the runtime's poller | 2 | 42 (40–45) | 23.6 (23.0–24.1) | 11.5, but p99 162–208 ms |
| | 4 | 45 (42–46) | 32.6 (30.2–33.8) | 22.9 (21.8–22.9) |
| 5. epoll loops that never release their processor | 2 | 39 (37–39) | 25.2 (23.9–25.5) | 17.6 (16.0–17.8) |
| | 4 | 45 (39–46) | 29.5 (29.2–29.5) | 21.7 (20.6–23.2) |

Offered 300,000/s, two processors are just saturated, and options 2 and 5 both cost 6.7–6.8.

## Options

1. `net.Conn.Read` reads twice per request, the second time to find nothing. Each ordinary system call can also wake the runtime's monitor thread.
2. **Chosen.** The goroutine stays inside one `RawConn.Read`, borrows a buffer when the socket is readable, and reads once with a raw system call. This nearly halves the cost at a low rate. The two parts were not timed apart; context switches per request fell from 1.6 to 0.8 in a run on a shared machine. A short read can hide an end of stream that arrived with the data, so the reader reads again when somebody waits for that end.
3. The obvious epoll loop is the worst at a low rate: the runtime takes the processor away from every blocked call.
4. It looks best at 100,000/s only because a busy loop keeps the runtime from polling for the parked one, whose connections starve. Two such loops on 32 processors cost 23 at 40,000/s, with a p99 of 4–17 ms against 1.1 ms.
5. It saves 5–19% below saturation and nothing at saturation. It hides threads from the scheduler, needs its own write polling and backpressure, and lets one slow handler delay hundreds of connections. I had expected a third at saturation, as an earlier comparison with option 1 showed.

The loops are in commit 925ab36 and were removed in 224cf94.

## What matters more

GOMAXPROCS. Every wake-up starts another thread spinning while processors are idle, so 32 processors triple the cost at 40,000/s. Nodes that share a machine should each get only the processors that they need.

A request allocates nothing on either side. An idle connection holds 6.1 KiB of heap and stack on the server and 7.1 KiB on the client.

## TLS

In a second set of runs, at P = 2, TLS cost 49 (45–51), 29.6 (28.4–30.4) and 19.8 (19.7–19.9), against 42 (35–44), 26.0 (23.9–27.1) and 18.2 (17.3–18.5). At 100,000/s that saturates the server (p50 4–6 ms). An idle connection holds 19 KiB on the server and 16 KiB on the client, or 21 KiB after a 200 kB reply. `crypto/tls` keeps a buffer sized by the largest record it has received, so records are limited to 4,000 bytes. TLS adds two allocations per request.

`crypto/tls` cannot resume a partial write, so it encrypts into memory and the transport writes the records. That keeps sends non-blocking without a writer goroutine.
