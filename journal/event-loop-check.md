# An independent check of the event loop

The in-memory clusters and the simulation do not run the [event loop](event-loops.md), so a second engineer tried it with real sockets and processes. **No reply was lost, wrong or misdirected, and nothing hung.**

## What was tried

| Check | Result |
| --- | --- |
| `TestChurningConnectionsGetExactlyTheirOwnReplies`: fragmented frames and TLS records, resets and half-closes with calls in progress, reused descriptors, blocking handlers; one and four processors; also with the race detector | Passes. It fails if the loop forgets an end of stream, or a connection stays marked as queued for a flush. A lost event during a callback is caught only by `TestLoopLosesNoEventAndOverlapsNoCallbacks`. |
| A TLS server, also with the race detector: 3,000 key updates inside frames from OpenSSL; 3,000 idle connections, all sending during `SIGSTOP`; 20 peers that stall while sending or reading; exhausted descriptors; `SIGTERM` beside stalled peers | All answered, the 20 were closed, and the process ended within 2 s. |
| A rolling restart under `bench --tls`, with the race detector | No failed operation, wrong reply or race |
| Earlier reproductions of slow readers and senders, memory admission, revocation, client limits and damaged frames | No regression |

A processor quota was not tried, only affinity to one core. The runtime's poller, unlike the loop, misses a half-close that arrives with data until the next write; `NonBlockingReader` documents that.

## Fairness

Three alternating runs on a busy machine. In the first two rows, two clients keep 32 batches of 100 rows each in flight for 6 s.

| Load | Measure | 0.5.0 | Loop |
| --- | --- | --- | --- |
| 3,000 gets a second; three cores | Get p99, ms | 17, 13, 21 | 8, 9, 10 |
| | Thousands of batches | 9.8, 10.7, 8.8 | 9.7, 10.1, 10.8 |
| 300 readers without a pause; one core | Thousands of gets | 67, 68, 77 | 138, 115, 118 |
| | Thousands of batches | 4.5, 4.4, 5.7 | 4.0, 3.1, 3.6 |
| `overload.json` at a quarter of its rate and regions, and a tenth of its meters; one core | Get p99, s | 0.73, 0.54, 0.88 | 0.45, 0.59, 0.55 |
| | Append p99, s | 1.4, 1.1, 1.6 | 0.54, 0.73, 0.66 |
| The same with `GOMAXPROCS=4` | Get p99, s | 4.4, 3.4, and a run that its generator ended | **5.9, 8.5, 8.5** |

No operation failed, and no server was fenced.

**The last row was open.** With more processors than cores, the loop may be worse. My guess was that a connection that has once fallen behind waits in the fair scheduler, while the loop serves the others at once. Making all connections leave the loop beyond 16 waiting quanta gave a get p99 of 2.4, 1.2, 4.7, 8.2, 5.1 and 7.6 s in shorter runs, against 1.6, 5.7, 5.1 and 6.1 s with the loop unchanged (a fifth run printed no result), and 1.0 and 5.0 s without a loop. Other work on that core outweighed the difference, so the change was not kept. [Later runs](goodput.md#the-event-loops-fairness) found the loop no worse than 0.5.0.

A loop that holds its processor also withholds it from background work. Of four processors, background tasks had 3.1 to 3.9 beside a light stream of echoes, against 3.8 to 4.0 without the loop.

## A regression in the client

`TestClientIgnoresServersOfAnotherCluster` failed once. Since f835c129, an administrative change followed its connection's identification without waiting for the reply. A deadline within that round trip gave an unknown outcome, although the server was of another cluster. The client waits again, as 0.5.0 did, and the test now moves the deadline across a whole attempt.
