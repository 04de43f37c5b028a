# K25: stale reads after a frozen clock

Status: fixed

**Found by** an independent model tester, known-a-f.

**Symptom.** A virtual machine resumes from a memory snapshot, or from a pause that froze its clock. Until its lease ends by its own clock, or a reply ends it, it answers reads of a region that has had another owner meanwhile. That is 50 to 100 ms on a calm network. A model tester later froze a real server's clocks: with `--confirm-reads=false`, six of nine kinds of read were stale, and by default none.

The report suspected a suspend, which is safe. Linux adds a suspend to the wall clock and to `CLOCK_BOOTTIME` in one function, `__timekeeping_inject_sleeptime`, so the next `GetUptime` sees the difference and measures it. In a time namespace whose boot clock was 100 s ahead, the measurement returned 100 s.

**Cause.** A server cannot decide alone. Take one run in which the machine never stops, and one in which it is frozen between two instructions for a minute. In both, the same get then arrives, and the process reads the same clocks and memory. It must answer alike, or ask another machine first. Writes already do, even those whose condition fails.

## Fix

No answer that rests on the lease leaves the server until a quorum of the lease has answered a message that followed the request. That covers every read and its errors, a refusal for a missing right, a table's description from the leased catalog, and the search for rows of deletion protection. A write's refusal before the log is [the exception](bug-B3210-frozen-owner-refuses-new-family.md). The search had checked no lease at all, so even a server that was only cut off answered it.

- A read runs in the event loop as before. Its connection holds the encoded reply, and one confirmation releases all that wait. A queued read is confirmed while it works.
- One round is in flight, to the two other replicas of one segment. They answer without a goroutine, and neither side takes the mutex of the heartbeats.
- A replica is late after 2 ms plus four mean round trips. The server then asks the other segment. While every segment has a late or failed replica, it asks the coordinators without a delay.
- The grant of a heartbeat that followed the read counts too. So wherever the lease is renewed, even by datagrams alone, reads go on.
- Held replies are charged to the memory budget. A connection pauses at 64 KiB of them plus its credit, which is what it writes in 50 ms, at most 1 MiB, and 8 MiB for the whole server ([B3140](bug-B3140-slow-clients-take-reply-credit.md)). Their total is limited too ([H3141](bug-H3141-held-replies-exceed-memory.md)).

The message is an ordinary heartbeat without a lease, so nodes of 0.6.0 answer it, and clients see no change. `--confirm-reads=false` restores the old behavior, except that deletion protection then waits for a valid lease.

## Cost

`national-slice --tls` with 12 readings a meter, measured for 16 s with one crash. Three alternating runs each on a machine with 32 cores. The last column is from an earlier comparison.

| | Lease alone | Held replies | First fix |
| --- | --- | --- | --- |
| Gets a second, of 126,667 | All | All | 89,191 to 110,233 |
| Failed requests | 0 | 0 | 0, 0 and 34,455 |
| Servers' cores | 11.2 to 11.4 | 11.9 to 12.1 | |
| Median get, ms | 0.54 to 0.64 | 1.9 to 2.2 | 1,696 to 5,538 |
| Calm read p99, ms | 4.0 to 6.3 | 8.0 to 8.8 | |
| Reads over 10 ms, of 2.7 million | 6,910 to 32,118 | 17,501 to 34,824 | |
| Longest read at the crash, ms | 38 to 86 | 41 to 55 | 11,000 to 30,000 |

So the read p99 of a busy cluster nearly doubles. The probable reason is that a busy server polls its peer sockets only about once a millisecond, on both sides of the round trip.

A lightly loaded server shares few rounds, so its CPU time rises more. One pair of `kobalt-tenth` took 3.9 and 6.5 cores; the host disturbed the second run too much for its latencies to count. The first fix took 11.7 to 12.7.

Gets a second of one client in a closed loop, with three servers on six cores of a shared machine. Each figure is one run of 1 s:

| Callers and value | Lease alone | Confirmed | Confirmed, with a dead server |
| --- | --- | --- | --- |
| 1, 100 bytes | 10,200 and 11,100 | 4,500 | 2,200 |
| 256, 100 bytes | 160,000 and 167,000 | 191,000 | 191,000 |
| 64, 20 kB | 27,900 and 31,100 | 27,400 | 29,700 |

With a dead server of three, the coordinators confirm. With paused coordinators, the figures were those of the healthy cluster. Across a network, each read takes one to two further round trips between servers. With 1 and 4 ms between the nodes, one connection got 12,300 and 5,200 values of 20 kB a second, against 27,800 and 19,100 from the lease alone.

## Rejected

- **The first fix** (ddf16e0f) moved each read to a goroutine, and asked the replicas of both segments under the mutex of the heartbeats. It was an outage at the national load, so it stayed off. Its first build sent heartbeats with the current time. They overtook the datagrams, which then counted as replays, and a failover took 1.2 to 1.5 s.
- **64 KiB of held replies for each connection**, the bound of unread ones. One client then got 8,000 to 14,300 values of 20 kB a second.
- **Four rounds in flight, and a spare processor for the sockets.** Together they had a median of 2.5 ms and a calm p99 of 11.5 ms in one run: no gain. The host withheld 57 to 107 CPU seconds from the three runs of each alone, which had a p99 of 49 to 399 ms, but no failed request or false failover. The code is in the commit "Overlap the rounds of confirmations", and the next one removes it.
- **The caller's monotonic time in each request.** Only new and idle connections would need a confirmation. But a gateway on the frozen machine would still get stale reads, and old clients need a cheap confirmation anyway.
- **The wall clock** is frozen too, until NTP steps it. **The hypervisor's generation id** arrives at no defined time, and a pause does not change it.

## Tests

`confirmed_reads_test.go` in `internal/server`, `confirmation_test.go` and `frozen_clock_test.go` in `internal/cluster/lease`, `held_replies_test.go` in `internal/network/rpc`, and nine mutants.
