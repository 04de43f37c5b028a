# Load per server core

**Result.** Six servers hold 330,000 requests a second on 12 to 13 cores, and miss the goal for the read p99. None of the variants below was kept, except [fewer processors](processor-share.md) and cheaper generators. [Fewer wake-ups](asynchronous-journal.md) has the later runs.

## Problem

The goal is `kobalt-tenth --rate-scale 10`, 330,000 requests a second, with a read p99 of 5 ms on 12 cores of server CPU. **The rate is held on about that CPU, but the latency is missed.**
At 8e465cc the read p99 was 14 to 16 ms on 13.4 to 13.8 cores ([processor-share.md](processor-share.md)).

## Measurements

An otherwise idle virtual machine with 32 AMD EPYC cores; no faults; 8 to 10 s a run; one run each unless a range is given.

| Commit and variant | Server cores | Generator cores | Read p50 / p99, ms | Generator lag p99, ms |
| --- | --- | --- | --- | --- |
| 220184f, 60% of the rate served | 16.8 | 8.5 | 5,500 / 9,000 | 9,000 |
| 3ad1bee, two runs | 11.2–11.4 | 14.8–15.1 | 3.7 / 31–35 | 16–19 |
| 3ad1bee, `--echo` | 6.8 | 16.0 | 0.35 / 3.5 | 1.9 |
| 664b3c6 (generators with one thread), two runs | 12.4–12.5 | 13.5–13.6 | 0.8 / 29–32 | 26–28 |
| 664b3c6, log batches every 4 ms | 12.2 | 13.5 | 1.0 / 20 | 14 |
| 664b3c6, processors for 55% utilization | 12.6 | 13.4 | 0.8 / 26 | 23 |
| 664b3c6, `--rate-scale 8` | 11.9 | 10.7 | 0.5 / 22 | 20 |

The generators' lag is over half of the p99 in every checked run, so these runs do not show the servers' own tail. Neither variant was kept: the longer interval saved 2% of the CPU and added 2 to 3 ms to the median write.

At `--rate-scale 20` the machine collapsed: 29 generators took 26 cores and left the servers 5.5, and most requests timed out. No server was fenced, no reply was wrong, the largest server held 486 MiB, and the request queues refused 471,000 requests. Overload of the servers alone was not measured.

## Where the CPU goes

`perf` on the servers at 3ad1bee:

| Part | Rate scale 1 | Rate scale 10 |
| --- | --- | --- |
| Sending, with loopback delivery and waking the peer | 21% | 32% |
| Receiving | 4% | 13% |
| Scheduler and poller | 18% | 7% |
| Journal writes and syncs | 17% | 3% |
| Engine: gets | 8% | 11% |
| Engine: writes | 4% | 10% |

A request costs 140 µs at the low rate and 34 to 38 µs at the high one, because a busy thread needs no wake-up. What remains at the high rate is mostly the kernel's TCP path and cache misses.

Two small changes followed the profile, and were not timed by themselves. Packing the regions' bounds took `findRegion`'s own share from 1.3% to 0.5% (the first on a busy machine). Not asking the connection's context on each request removed two functions that had 1.1%.

## Against the floor

`go run ./internal/server/getbench -executable BINARY` saturates one server with `GOMAXPROCS=1` from 4,000 connections, with gets of 66,000 cached rows in 133 regions. Server microseconds per request, three alternating rounds at 664b3c6:

| | Echo | Get | Ratio |
| --- | --- | --- | --- |
| Plaintext | 17.6, 15.7, 17.0 | 24.0, 22.7, 22.6 | 1.33–1.45 |
| TLS | 27.5, 24.3, 22.0 | 34.4, 29.6, 26.4 | 1.20–1.25 |

The goal of 1.3 is missed in plaintext. A cached get allocates nothing (`TestCachedGetAllocatesNothing`).

With 3,000 connections that had each served requests, a server held about 12 KiB of stack and heap per connection, and 7 after a collection had shrunk the stacks. TLS adds about 10 KiB. The heap's part is estimated from a sampled profile.

## A second attempt

At `--rate-scale 10`, servers and generators keep 26 of the 32 virtual cores busy. `/proc/*/schedstat` showed the servers' threads waiting 12 to 27 seconds a second for a core while 5 to 9 cores were idle: this kernel packs waking threads onto busy cores. The generators' threads waited 1 to 2.

Three runs each on an otherwise idle machine at 71c45a7, with the variants as uncommitted switches. Steal time varied from 0 to 21 s a run.

| Variant | Get p99, ms | Generator lag p99, ms | Server cores |
| --- | --- | --- | --- |
| The commit before | 13–17 | 8–10 | 13.2–13.7 |
| Fewer processors ([processor-share.md](processor-share.md)) | 11–17 | 7–13 | 12.9–13.0 |
| Also generators and servers pinned to separate cores | 23–145 | 16–142 | 12.7–13.3 |
| Pinned, with transparent huge pages for the heap | 29–113 | 26–111 | 13.1–13.3 |
| Pinned, with time slices of 0.3 ms and Reno instead of BBR | 16–253 | 9–249 | 12.9–13.4 |

Pinning made the lag worse, which showed that each generator was 88% busy and recovered slowly from any stall. One local run each: 20 and 24 generators instead of 15 gave a p99 of 43 and 47 ms instead of 26, since they take the servers' cores; slices of 0.1 ms changed nothing.

The generators then got cheaper ([load-generator.md](load-generator.md)). In three alternating runs, 22a2969 had a read p99 of 11 to 26 ms on 12.9 to 13.7 cores, and 3071057 had 11, 15 and 93 ms on 12.4 to 13.3. **No gain is shown.**

A server's profile is now 40% socket calls, 12% gets, 9% applying writes, 8% the scheduler, 6% newest-reading and range scans and 6% the journal. An engine that cost nothing would leave about the echo's figures above, a p99 of 3.5 ms, so the goal of 5 ms needs generators on other machines. The same server does far more when requests pipeline: 190,000 a second on four cores ([overload.md](overload.md)).
