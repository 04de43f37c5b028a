# Clients connect before a server's regions return

**Decision.** A standing poll also reports a server's new incarnation, at a random time within 1 ms for each polling client. A client that is connected to half of the servers then dials it. Regions return once the number of its connections has stopped growing.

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

**Costs.** A return is one more catalog request for each active client. Regions come back 1 ms later for each client, and at most 15 s. Clients of 0.5.0 do not dial in advance.

## The question for real machines

One machine cannot answer two things. Its generators hold 1,000 clients each on the servers' own cores, so the clients' polls and probes after a crash saturate them (500 to 650 ms, against 42 with 200 clients). And it has no network delay. So: **with separate machines and a round trip of milliseconds, what do a crash, a silent machine, a rack, a return and a restart cost above the calm longest read, and where does that time go?** A server has 12 peers, and a rack should be a sixth of the cluster, so the smallest cluster has 18 servers in six racks.
