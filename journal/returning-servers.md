# Clients connect before a server's regions return

**Decision.** A standing poll also reports a server's new incarnation, at a random time within 0.5 ms for each polling client. A client that is connected to half of the servers then dials it. Regions return once the number of its connections has stopped growing.

## Problem

[On 60 machines](sixty-servers.md#stalls-while-regions-return), each return of a server stalled some reads for 1 to 2.2 s, and echoes too. That had never been traced.

It shows on one machine, with the brief's load and connections for each server: six servers, 33,000 operations a second, four generators, and a restart 8 to 10 s after a crash. This kernel has no `netem`, so there was no delay between the nodes. Each row is one run of cd21a5b4 on 14 cores of a shared machine, and covers the return only.

| Clients | Longest get, ms | Slow gets |
| --- | --- | --- |
| 4,000 with TLS | 532 | 23,600 |
| 4,000 without TLS | 43 | 1,650 |
| 200 with TLS | 36 | 206 |

Every client drops its connection to a fenced server, and dialed it again with its first request after the return. A session is resumed for only 10 s, so these are 4,000 full handshakes within about a second. They cost that server [about 0.7 ms each](cold-start.md#options), on half of its processors, and each has a request waiting behind it. That also explains the stalls after an eviction, which starts no new process.

## Options

| Option | Result |
| --- | --- |
| Resume sessions for longer | Not built. It divides the CPU time by three, but 4,000 requests still wait for three round trips, and a replaced certificate applies later. |
| Return regions more slowly | Not built, for the same 4,000 requests. |
| Each client redials a departed server periodically | Not built. It does nothing for added servers, and a silent machine receives thousands of attempts a second. |
| **The poll reports the arrival, and the return waits** | With 4,000 TLS clients on 12 cores, one run: longest get 36 ms, and 1,770 slow gets. |

**Costs.** A return is one more catalog request for each active client. Regions come back 0.5 ms later for each client, and at most 15 s. The runs here had 1 ms, which on 60 machines was 5 to 7 s of a restart of 15 s. Half of that has not run there. Clients of 0.5.0 do not dial in advance.

## The question for real machines

One machine cannot answer two things. Its generators hold 1,000 clients each on the servers' own cores, so the clients' polls and probes after a crash saturate them (500 to 650 ms, against 42 with 200 clients). And it has no network delay. So: **with separate machines and a round trip of milliseconds, what do a crash, a silent machine, a rack, a return and a restart cost above the calm longest read, and where does that time go?** A server has 12 peers, and a rack should be a sixth of the cluster, so the smallest cluster has 18 servers in six racks.

## Eighteen machines

Eighteen servers and twelve generators had four cores each, and three coordinators two. They carried 99,000 operations a second from 4,000 TLS clients, on 91 million rows, with a least round trip of 2 ms. The runs of 190 s followed each other on the same machines: ac81d099, 0.5.0, and ac81d099 again. Each used its own client. No request failed and no reply was wrong. The rack was three paused servers.

| Longest get, ms | ac81d099 | 0.5.0 | ac81d099 again |
| --- | --- | --- | --- |
| In the median second | 64 | 96 | 123 |
| A crash | 315, one second after an eviction | 166 | 122 |
| Its return, 10 s | 89 | 444, during an eviction | 173 |
| A silent machine | 188 | 1,991* | 165 |
| Its return, 10 s | 643, while a server lost 48% | 120 | 160 |
| A rack | 342 | 1,319* | 6,160* |
| Its return, 15 s | 121 | 322 | 4,522* |
| A clean restart and the return, 10 s | 255, with two evictions | 643 | 6,357* |
| Most regions on a server in the restarts, mean 133 | 194 | 189 | 193 |
| Evictions; fences of servers without a fault as silent | 4; 1 | 4; 0 | 4; 1 |

\* The hypervisor withheld 55 to 80% of one generator's machine in those seconds.

**These runs trace causes, and do not rank the versions.** The stall of 1 to 2 s at a return did not occur with 0.5.0 either, so the gain above is shown only on one machine. Each machine's processor times were sampled four times a second, which gave three causes.

1. **Withheld time.** Nearly every second with a get over 200 ms and no fault had a machine that lost over 40% of its time, for 5 to 70 s. Which machines these were changed from minute to minute, and half were generators. One such generator decides the longest read of the whole run. Echoes had the reads' p99 throughout (33.3 and 33.8 ms in the first run). A larger run must report each generator's withheld time, and replace the worst machines first.
2. **The generators' collections.** Each generator collected once, when its heap reached 1.8 GB. That took 214 to 430 ms on the healthy machines, of which requests assisted for 450 to 890 ms of CPU time, because a collection at the memory limit has no room to run concurrently. In the first run, nine seconds between 149 and 164 had gets of 215 to 502 ms; the third run's collections, which were logged, fell between 151 and 174. A remote generator now collects at 65% of its limit, as servers do. That has not run on real machines.
3. **The clients' herd.** After the crash a generator used three to four times its usual CPU time for 200 ms, for blocking retries and their page faults, polls and probes, and the key shares of dials to the dead process. It holds 333 clients. The two sampled servers used at most twice their usual time, and the routes were committed 31 ms after the start of the recovery.

**A false failover** followed a takeover in the first run: that successor was silent for about 100 ms, with no withheld time and with retransmissions. It cost 840 ms, and was not traced further. `check-stop` did not wait: the first run's restarts took 1.7 and 5.7 s in all.
