# A cold start of 4,000 TLS clients

**Decision.** For 10 s after a full handshake, a client resumes that session on the other servers, with a P-256 key exchange. A slow catalog load continues beside its retry. A server [computes handshakes on half of its processors](#handshakes-behind-a-gate).

## Problem

4,000 clients open 240,000 connections, three quarters of them in the first second, and that second's read p99 was 3 to 4 s. Handshakes were 62% of a generator's profile: half of that the hybrid key exchange, and most of the rest two signature checks and a signature.

## Options

CPU time of one handshake, both sides together, on a busy shared machine; one run:

| Key exchange | Full | Resumed |
| --- | --- | --- |
| X25519 with ML-KEM, Go's default | 1.43 ms | 0.95 ms |
| X25519 | 1.08 ms | 0.63 ms |
| P-256 | 1.13 ms | **0.49 ms** |

- **The ticket key** is derived from the node's private key, which all servers normally share, and changes with it. A random cluster secret would also serve nodes with separate keys, but it is one more secret to store and distribute. With separate keys, every handshake stays a full one, on P-256.
- **The key also changes every minute**, by the wall clock. In 0.3.0 it never did, and a server accepted a ticket for the 7 days of crypto/tls. Servers whose clocks differ by over a minute only lose the resumption.
- **Quantum resistance is weaker.** A resumed connection inherits the secret of the first, hybrid handshake. But whoever can recover the node's key from its certificate can decrypt the ticket. Ordinary forward secrecy is kept.
- **The 10 s** count from the full handshake. Each resumption issues a new ticket, so a lifetime per ticket would let a busy client keep the identity of a replaced certificate until it expires.
- **Each client has its own session**, in the benchmark too.
- **The catalog load** had a timeout of 1 s, after which the client dropped it and dialed another server. While every new connection took over a second, such a client got no routes at all.

| Not kept | Reason |
| --- | --- |
| One packet for the TLS Finished message and the protocol handshake, and no quick acknowledgments | 1.9, 1.9 and 2.3 s against 2.1 on the lighter rig below, and 7.0 and 7.3 against 8.0 on the heavier. Too little for the added states. |
| The first request before the server's handshake | Not built. A write on a connection that is then refused would have an unknown outcome. |

## Six servers

Six four-core servers and three four-core generators, on virtual machines. The figure is the p99 of the gets of the first second, in seconds. The lighter rig gives a generator what it has among 48 in the main job: 5,000 connections and 6,900 operations a second. The heavier has 8,000 and 11,000.

| Code | Lighter | Heavier |
| --- | --- | --- |
| Before (16f231a, or the changes switched off) | 4.1, 4.0, 3.6, 4.0 | 8.5, 8.3, 8.1, 8.1 |
| Resumption alone; P-256 alone | | 7.9; 7.6 |
| Both | 2.1 | 7.8, 7.9, 8.0 |
| Both, and the overlapping load (65d0be9) | 2.4, 1.4, 2.1 | 5.0, 5.0, 4.8, 5.2, 4.3 |

I expected cheaper handshakes to shorten the heavier rig's tail in proportion. They halved its median, from 4.0–4.9 s to 2.4–2.9, and left the p99, which is how the abandoned loads were found. The generators' machines were saturated and the servers' a third idle, so the rest is mostly the cost of a thousand clients sharing four cores.

## Sixty servers

With 48 generators and 48 million rows, on one set of machines. Gets, in seconds:

| Code | p99 in the first second | Third | Fifth | Median in the first | Longest read |
| --- | --- | --- | --- | --- | --- |
| 16f231a, one run | 2.4 | 2.3 | 1.5 | 1.2 | 5.8 |
| With both changes, five runs | 1.9–2.1 | 0.9–1.1 | 0.02–0.08 | 0.7–0.8 | 3.1–3.6 |

That is half of the 4 s first measured, but on the same machines the first second's p99 is **not halved**. The start ends about twice as soon. No profile was taken at this size.

## Handshakes behind a gate

A listener kept at most 24 handshakes in progress, each for up to 50 ms. Most of that time is spent waiting for the client, so with busy clients the limit was 480 connections a second, or 8 s for 4,000. With quick clients, 24 handshakes ran ahead of every request.

Since 632bc3a a handshake holds a slot of a `processors.Gate` only while it computes. Those that have begun take turns with new ones, each port has its own gate, and a backlog adds processors. One gate for the process, dials included, was built first and dropped: it cannot be shared by tests that run in separate simulated times.

All runs below are on one virtual machine with eight cores, whose speed varied by a factor of 1.5 to 2. Figures are a get's p99 in the worst second.

**One server on four cores** owns all regions. 20 connected clients on another core send 3,000 gets a second, with a calm p99 of 0.6 ms. Then 4,000 clients on three more cores start, with 12,000 a second. Three alternating runs:

| Listener | New clients, s | Seconds above 50 ms | Connected clients during the start, ms |
| --- | --- | --- | --- |
| 24 in progress | 1.66, 1.54, 1.70 | 3 | 23, 49, 35 |
| Gate | 1.19, 0.96, 0.95 | 2 | 8, 17, 14 |

The target for connected clients, twice their calm p99, is **missed**. The server's heap of 80 MB was collected three to five times during the start, for 10 to 48 ms each, which is the probable cause; a server with a full cache collects far less often. When the 4,000 clients closed together, connected ones had up to 45 ms with either listener. With three such servers on the same four cores, new clients took 1.6 and 2.0 s instead of 3.0 and 3.2, and connected ones about 100 ms either way.

**A quarter of `kobalt-dense.json`'s clients** at 0.15 of its rates, with six servers and three generators on all eight cores. All clients are replaced at once:

| Code | p99, s |
| --- | --- |
| Before | 2.0, 1.8 |
| Gate | 2.2, 2.3, 1.8 |
| Four threads for each generator during the start | 1.2 |
| Both | 1.6, 1.1, 1.1, 1.8, 1.7 |

Here the gate gains nothing, because each server sees 1,000 handshakes and the processors are the limit. A handshake cost about 0.45 ms on each side, and the generators were saturated. I expected the goroutines and probes of stalled requests to matter, but they were 5% of a generator's profile.

`kobalt-dense.json` with `--tls` had also ended in its warm-up for another reason: the generator gave up after 5 s of lag, although it was catching up. It now gives up only while the lag does not shrink.

**The full rates with 4,000 clients**, on 32 idle cores with a table of 4 million rows; three alternating runs of 1433ec0 and 26c3210. The p99 of the first 3 s was 2.9, 2.4 and 2.3 s before, and 1.3, 1.5 and 2.0 after, which **misses** the target of 1 s. All six runs still ended in the warm-up. With the changes it was always the same one of the 11 generators that did not catch up, although it had four threads. Its one dispatcher goroutine computes the whole schedule and makes the system call of each of 15,000 sends a second, and is the probable limit. More generators were not tried on an idle machine.

## The handshake's stack

A connection's goroutine kept the stack that its handshake had grown. Since 54b8145 the handshake has a goroutine of its own, and both ends of a connection together hold 16 KiB of stack instead of 48 (1,000 connections, without a collection). Stack growth had been 13% of a generator's profile.

That gained no time that the rig with one server could show. It ran on a slower machine than above, and the 4,000 clients also reached two drained servers with their probes. Three alternating runs, and a get's p99 in the worst second:

| Servers and generators | New clients, s | Connected clients, ms; 0.5–1.3 when calm |
| --- | --- | --- |
| ce58265 | 3.8, 1.7, 1.8 | 277, 43, 47 |
| fe190f4 | 2.1, 1.8, 2.7 | 93, 39, 47 |
| The same with `GOGC=off` (two runs) | 2.0, 1.9 | 67, 42 |

So collections are not what delays connected clients, as I had guessed above. The cause was not found. The server's four cores were a fifth idle, and first touches of memory were 9% of their samples, more than any other function.

The dense rates with 4,000 clients and 1.2 million rows were repeated only on the shared machine, at a load average of 65 to 110 (three alternating runs of 5 s). All three of ce58265 and one of 26ca1b8 ended because a generator could not keep up. In the other two the first second's get p99 was 3.6 and 3.8 s, with no wrong reply. The target of 1 s is **not shown to be met**.

**The full rates with 4,000 clients again**, on 32 idle cores with 4 million rows; three alternating runs of 6 s without a warm-up. No request failed and no reply was wrong.

| | ce58265 | 38fb60f |
| --- | --- | --- |
| Get p99 of the first second, s | 3.1, 2.1, 2.4 | 2.4, 1.9, 1.7 |
| Of the fourth second, ms | 2,245, 606, 500 | 40, 36, 12 |
| Slow reads of 750,823 | 750,823; 508,645; 491,823 | 316,444; 312,372; 323,611 |

The start is now over after 3 s. Its first second still **misses** the target of 1 s, and the ranges there overlap. The generators' lag p99 was 0.6 to 0.7 s.
