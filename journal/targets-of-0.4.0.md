# The targets of release 0.4.0

**Result.** Most targets are missed in at least one run: narrowly for failover and restarts on one idle machine, and by far on 60 machines and on dense servers. [Another entry](figures-of-0.4.0.md) has the workloads and the conditions of each figure. **Missed** marks a target that at least one run did not meet, and **not shown** one that no run tested as stated. A pair of times is the longest read and the longest write.

| Case | Target | Result | Runs and cause |
| --- | --- | --- | --- |
| **Failover on one machine** | | | |
| A crash | No slower than 0.3.0, which took 40; 40–43 ms when young | Met: 27–34; 30–31. Aged and deep, once each: 31–35 | [Traces](failover-traces.md#a-crash-was-8-ms-slower-than-in-030) |
| A silent machine | 100 ms in the median, 150 at worst | Deep: met, 81; 83. Aged: 98; 101, **missed** by the writes. At worst 106. | [Detection](failover-traces.md#figures) |
| | Then 60 ms | Not attempted | [It needs a timeout of 25 ms](failover-traces.md#no-60-ms-for-a-silent-machine) |
| | 400 slow reads | 248–403: **missed** once | [Detection](failover-traces.md#figures) |
| | Half of Cassandra's slow reads | 0.38 to 3.0 times: **missed** | [Reads wait for the takeover](cassandra-comparison.md#the-missed-target) |
| The same among 300 servers | As among six | 244–409; 283–431 ms: **missed**, and not rerun after the fixes | [A slow recovery, a saturated machine](replica-leases.md#figures) |
| A silent rack | 300 ms | Met: 158–208; 167–207. With 4,000 clients 368, and 834 if cut off: **missed** | [Not traced](failover-traces.md#figures) |
| | 700 ms with the leader | 429–459; 439–766: **missed** by the writes, once | [Not traced](failover-traces.md#figures) |
| | Other regions' p99 under 10 ms | Met at the fault. 15–20 at the return: **missed** | [CPU of the returned nodes](failover-traces.md#the-racks-return) |
| | The same while an empty rack is refilled | 6.3–17.5 ms: **missed** once | [The host withheld five cores](background-budget.md#repair-after-a-racks-loss) |
| | 2 catalog requests a client | Met: 1.3–1.5 | [Runs](failover-traces.md#figures) |
| No coordinator majority | 50 ms | Met: 8–15; 14–21 for 20 s, and 38; 49.9 for 10 minutes at a quarter of the load | [Runs](failover-traces.md#ten-minutes-without-a-majority) |
| Stalls, starved CPUs, overload, loss | No more slow reads than 0.3.0 | Met with starved CPUs; the ranges overlap with stalls. 3% more in overload and 24% more with loss: **missed** | [One run each, on different machines](replica-leases.md#an-hour-each) |
| **Planned work on one machine** | | | |
| Restart | 50 ms | 47–53; 45–57: **missed** in two runs of three | [Returning regions](rolling-restart.md#results) |
| | 1,000 slow reads, then 100 | 812–1,937: **missed** in two runs | The same |
| | 200 regions on a server; 1% copied; 75 s | Met: 174; under 4 KiB; 46–50 s | The same |
| Upgrade | The same | **Missed**: 52–83; 71–87 ms, 3,510–3,752 slow reads, 206–209 regions, 1.1–1.5%. Met: 36–37 s | [The handover of 0.3.0](rolling-restart.md#results) |
| Added servers | Their share in 30 s | Met: 80% of it in 15–19 s | The same |
| **Latency and CPU** | | | |
| Dense, with TLS | Read p99 2.5 ms; write p99 12 | 5.4–5.5; 14.7–19.3: **missed** | [Requests wait for a processor](dense-request-cost.md#results) |
| | 5,000 slow reads; 120 ms after a crash | 26,469–37,429; 190–232: **missed** | The same |
| | Calm again within 1 s | The next second is calm, but later ones have a p99 of up to 46 ms: **missed** | The same |
| | 9 server cores; 5 generator cores | 12.3–12.7; 8.7–8.8: **missed** | [System calls and scheduling](dense-request-cost.md#counts) |
| The whole job on six servers | Read p99 5 ms | **Not shown** | [It needs over 40 cores](dense-request-cost.md#results) |
| Gets' p99 over echoes' | 1.15 | Aged: met, 1.13. Deep: 1.20, **missed** | [Not traced](scan-cost.md#on-aged-and-deep-servers) |
| Scan p99 | 10 ms | 10.1–11.2: **missed** | [Loading blocks](scan-cost.md#the-longest-scans) |
| Peak memory of a server | Aged 8,192 MiB; deep 1,024 | Met: 6,573; 971 | [Runs](scan-cost.md#on-aged-and-deep-servers) |
| Young workload | 3.2 cores | 3.71–3.95, and 3.52–3.87 [in later runs of 10 s](dense-request-cost.md#results): **missed** | [Runs](dense-servers.md#the-young-workload-in-full) |
| A cold start | p99 of 1 s for 3 s | 1.7–2.4 s in the first second: **missed**. Over after 3 s. | [Handshakes](cold-start.md#the-handshakes-stack) |
| | Connected clients within twice their calm p99 | 8–93 ms against 0.5–1.3: **missed** | [Handshakes](cold-start.md#the-handshakes-stack) |
| A short scan beside counts or a bulk load | Three times its calm latency | Met by the median. p99 6.9–9.1 ms against 0.7: **missed** | [Shared cores](fair-clients.md#results) |
| Through gateways | Read p99 within 1 ms of the native one | 3.3–3.7 against 0.8: **missed** | [An empty gRPC call takes most of it](gateway-speed.md#the-runs-with-the-stubs) |
| | The native outage | Met for a crash. Silent: 106–112 ms against 88–99, **missed** | The same |
| **Changes** | | | |
| Lag p99 of the feed | 1 s | Met: 0.30–0.47 s | [Runs](change-log.md#figures) |
| Of the second site; of the backup | 1 s; 10 s | Met on 32 cores: 0.37; 2.3 s. On 8: 5.8; 10.1, **missed** | [Saturated cores](change-consumers.md#figures) |
| The change log's CPU time | 10% on aged servers | **Not shown**; 22% with only writes | [Noise](change-log.md#figures) |
| **60 machines, 1 TB** | | | |
| A crash | 200 ms | 522; 524: **missed** | [Not traced](sixty-servers.md#the-crash-and-the-silent-machine) |
| A silent machine | 300 ms | 270; 301: **missed** by the writes | The same |
| A rack is cut off | 1 s | 4.3; 4.4 s: **missed** | [Partly the placement of 0.3.0](sixty-servers.md#one-successor-with-twice-the-regions) |
| No coordinator majority | No effect | Met: 270; 274 ms, against a calm 324 | [The run](sixty-servers.md#the-release-candidate-of-040) |
| Rolling restart | The calm longest read | 2.2 s: **missed**, with 11 of 60 servers restarted | [Returning regions](sixty-servers.md#stalls-while-regions-return) |
| Upgrade under load | No failed request | Met, but with 6.5; 7.6 s | [One overloaded successor](sixty-servers.md#one-successor-with-twice-the-regions) |
| Other regions' p99 | Twice the calm one | **Not shown**; that of all gets reached 2.4 s against 36 ms | [The run](sixty-servers.md#the-release-candidate-of-040) |
| **1,000 machines** | | | |
| One silent machine | As among 60 | 365–610; 524–684 ms: **missed** | [Partly needless takeovers](thousand-servers.md#the-release-candidate-of-040) |
| Twenty at once | 2 s | Met: 1.90; 1.96 s | The same |
| The coordinators' leader | No change | Met, with eight cores | The same |
