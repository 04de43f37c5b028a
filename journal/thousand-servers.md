# A thousand machines

**Result.** [On 1,000 machines](#the-release-candidate-of-040), the coordinators kept their leader, and twenty silent servers cost just under 2 s. One costs 0.4 to 0.6 s, against 0.27 among 60. The earlier sections are from earlier releases.

All machines were virtual, on an overlay network whose tunnels run on each machine's own cores. Every run used TLS.

## One-core coordinators collapse

The rehearsal ran 960 server processes on 24 machines against five one-core coordinators. A local test had put such a coordinator at 20 to 27% of its core, which was the wrong guide: on this network the tunnel and the hypervisor took three to four times as much as the process.

| Version | Outcome |
| --- | --- |
| Heartbeats every 150 ms: 6,400 a second per coordinator | The machines were 100% busy, with regiondb getting 20%. etcd lost its leader. `status` did not answer once in 205 s. |
| Rates scaled with the cluster, below | Still saturated for over 50 s after the start, while a coordinator accepted 97,000 connections for 4,800 that it needed. It then settled at 68% of the machine, 14% of it in regiondb. |
| The same code on four-core coordinators | All 960 servers were live after 4 s. |

The changes were made together and not measured one by one:

- A grantor sets the heartbeat interval so that it receives at most 1,600 a second. The lease grows by twice as much, to 1.8 s at 960 servers.
- A holder keeps one heartbeat outstanding per grantor, and doubles its reconnection timeout. (It later [sent every third](promise-check.md#the-release-check) while a reply is missing.)
- A grantor spends at most a quarter of its time reading the allow-list. It had reread 960 records every 5 ms during a mass start.
- Catalog polls and roster reads slow down with the server count.

A restarted grantor must outwait its predecessor's longest lease. Always assuming 1.8 s would have doubled that wait in small clusters, and a test caught it. The slot's claim now records when leases were first scaled.

The connection storm remains. TCP attempts time out after 1 s and dials after 5 s, and are repeated at once, which gives quick recovery from a partition and also keeps an overloaded machine overloaded. The real run therefore used four-core coordinators.

## Other findings of the rehearsal

- The preload started four workers per server, each with a batch scattered over 900 servers, and ran a 4 GiB generator out of memory. Workers are now limited by the processor count.
- A table flush is bound by etcd at about 4,000 manifest commits a second, or 32 s for 130,000 regions. The preload's three flushes are most of its time.
- After 21 failures the balancer made about 2,000 moves to even the counts to within one. It now copies files only between servers whose counts differ by 5%. A first version applied that tolerance to all moves and stopped refilling a returned server from its own files, which a test caught. The gain was not measured: the real run, with 121 departures and 120 returns, still made 6,655 moves.
- The 20 killed servers happened to include a whole copyset, a chance of about 2%. Its regions waited, `status` named the three machines, and nothing was lost when they returned.

## The run

`workloads/thousand.json` as it was at 3a791af: 959 one-core servers, 35 one-core generators, five four-core coordinators and one four-core benchmark leader. It had 130,000 regions, 40 million rows loaded in 158 s, and 33,000 operations a second. The final scan found every acknowledged write.

| Measure | Result | Target |
| --- | --- | --- |
| Start until all servers are live; create the table | 9 s; 18 s | |
| One machine killed | reads back in 1.5 s | 3 s |
| 20 machines killed at once | reads back in 2.5 s | 30 s |
| 100 machines cut off | reassigned 6 s after the first fence. 552 regions had all three copies inside the cut and waited for its end; two gets timed out | 30 s where a copy is left |
| First packet to an idle peer | 22–35 ms, against 2–3 ms | |
| Catalog propagation | about 0.15 s: the longest read after the single kill, less the time to reassign | |
| Coordinator CPU, calm | leader 0.43 cores, others 0.23–0.33 | half of its CPU |
| Coordinator CPU, during the faults | leader 0.84 cores on average, 2.0 at most | |
| etcd size; coordinator memory | 150 MB; 0.9–1.1 GB | |
| Connections | 6,100–7,400 per coordinator, 220 on a sampled server | |

The cut took effect 12 s after it was requested, so the report matched it with no fault, counted its 100 fences as false failovers and included it in the calm percentiles. The cut's figures come from the coordinator's log: fences in two adjacent seconds, and the last reassignment 6 s after the first fence. Three copysets lay wholly inside the cut. Their 552 regions waited until it ended, and two gets timed out on them.

The etcd leader changed three times during the mass start, and not afterwards.

The run also compacted 20,201 small regions in 150 s, each with a manifest commit. The guess was the read trigger; [the cause](compaction-policy.md#small-regions) was the flush after each failover or move.

## One delta per failure

A crash does not depend on the longer timeouts above 300 servers, because the supervisor surrenders the lease. What grows with the cluster is the catalog's delivery. An idle server has two polls outstanding, and both the fence and the new routes were sent at once: up to 2,900 replies among 960 servers, of which the fence's 1,900 compete with the recovery and end no client's poll.

A coordinator now answers at once only the first poll after a failover, and the polls of servers whose regions have changed. Any other delta waits 150 to 300 µs per server. The cost is that the peers of one server in 960 can learn of its fence 0.3 s later. The gain was not measured by itself.

The timeouts above 300 servers stay. Retransmitting an unanswered datagram at each tick would allow about 850 ms at 960 servers. It was not built: it doubles a coordinator's packets, and multiplies them by ten just when it stalls.

## 960 servers on 60 machines

1,000 machines were not available for long enough. So `thousand.json` ran once at cf656fe with 16 server processes, each with its own machine id, on each of 60 four-core machines. Five coordinators and six generators had four-core machines of their own. The control then ran one server on each machine, with the same regions, rows and load per server. A fault hit one process on each of as many machines.

| | 960 servers | 60 servers |
| --- | --- | --- |
| Regions; rows; operations a second | 130,000; 40 million; 33,000 | 8,125; 2.5 million; 2,060 |
| Calm read p50, p99, ms | 3.3, 29 | 2.7, 12 |
| Three single crashes: from suspicion to committed routes, ms | 162; 50; 55 | 54; 63; 68 |
| Longest read, ms | 329; 382; 227 | 117; 109; 90 |
| That of the crashed server's regions, ms | 329; 325; 171 | 89; 109; 90 |
| 20 crashes at once | Last routes after 1.2 s, longest read 3.0 s | |
| One pause | Fenced after 2.8 s, longest read 3.5 s | |
| 20 pauses at once, for 7 s | Last routes after 5.8 s, longest read 10.5 s | |

No request failed or was wrong, and a final scan of 1 in 10 meters was right. That commit could corrupt rows in a compaction, which 1d10fd7 fixed; these checks did not show it, and the run was not repeated. The coordinators logged 44 fences, one for each fault. The report shows the last fault as "0 of 20", because a third of its status samples timed out.

**The goal that a crash cost no more than among 60 is missed.** The leader's part was as short in two of three crashes. The successors then took up to 0.3 s to open their regions. Each shared four cores, half busy, with 15 servers that applied the same delta at that moment, which separate machines would not do. That share of the delay was not isolated.

- **The leader changed twelve times**: four each in the mass start, the load and the faults of 20 servers. A new leader's machine was then often under 15% idle, probably from dialing every server and fetching its report, and etcd's heartbeats were late. After the 20 crashes, most regions opened only when such an election had ended, 0.8 s after their routes. This is not fixed.
- **Two paused servers and a crashed one formed a copyset.** 68 regions waited for the end of the pause, which is the 10.5 s.
- All servers were live 7 s after their start. The table took 20 s to create and 135 s to load, at about 3,000 commits a second. The clients' cold start had a read p99 of 5 to 9 s for 10 s.

## Rehearsals with leases from replicas

**320 servers on ten four-core machines**, with three two-core coordinators, 43,000 regions and TLS. One run each; the server machines were saturated while the table loaded. The leader never changed.

| | ce58265 | 83631cc |
| --- | --- | --- |
| Datagrams that a server sends a second | 1,280 | 440 |
| Needless takeovers | 42 in 4.5 minutes | 9 in 4.3 minutes, which also had load and faults |
| Load | 224 s | 128 s |

A server had sent to about six replicas every 10 ms, however long its timeout. Now it sends five heartbeats per timeout, so a saturated machine sends fewer; a calm one is unchanged. The same commit limits the leader to 500 probes a second instead of 2,500, which were a third of its idle CPU. Among 1,000 servers a slow one is therefore noticed about 2 s later. At 11,000 operations a second these machines had no idle time, and a silent server cost 1.7 s: 32 servers on four cores measure the machine. 38 of 65 status requests took over 900 ms, and each began its own survey of all copies. They now share one.

**100 separate one-core machines** at 55de9c1, with 13,000 regions and 3,300 operations a second; one run. The calm read p99 was 26 ms, and the silence timeout 65 ms in the median and 122 ms at the 90th percentile.

| Fault | Longest read, ms |
| --- | --- |
| A crash | 160 |
| One silent machine, three times | 214, 220, 273 |
| Five at once | 528 |
| Three needless takeovers in 160 s; the host withheld 20 to 40% of two of those machines | Up to 799 |

The 799 ms were a defect. The stall that causes an accusation also raises the server's timeout, so its next heartbeats obtain grants of 500 ms. It learned of the seal 10 ms later and stopped serving, but the seal waited for those grants. A holder whose lease ends now tells its replicas in a datagram.

## The release candidate of 0.4.0

One run of `thousand.json` at 26ca1b8: 959 one-core servers without racks, five eight-core coordinators and 36 generators, with a least round trip of 3 ms. It had 130,000 regions, 40 million rows and 33,000 operations a second. No request failed, no reply was wrong, and a final scan of 1 in 10 meters was right. The read median was 3.0 ms and the calm p99 33 ms, with a generator lag p99 of 13. The longest read of a median second took 121 ms.

The times are from the report's timeline, whose fault windows miss the requests just before each fault.

| Fault | Routes committed after, ms | Longest read; write, ms | Target |
| --- | --- | --- | --- |
| A crash | 260 | 375; 389 | |
| One silent machine, three times | 260; 260; 600 | 510, 365, 610; 532, 524, 684 | As among 60, where it was 270: **missed** |
| Twenty at once | 350 to 1,200 | 1,901; 1,958 | 2 s: met without slack |
| Changes of leader, from the start to the end | | None | Met |

- **The first two silent machines each shared their second with a needless takeover**, so their own cost is not separated. The third's recovery took 489 ms, against 83 and 122; that was not traced.
- **Sixteen servers were fenced without a fault** in six minutes, six of them in the measured 70 s. The longest read at one took 1.0 s. None started a cascade. The hosts' withheld time on those machines was not fetched. At this rate the timeout is too short for so many noisy machines: only a server's own replicas lengthen theirs after a needless takeover.
- **The leader's machine was 24 to 64% idle**, and a follower's 50 to 84%, tunnels included. Earlier runs had four-core coordinators, so the kept leader is not shown for those.
- All servers were live 10 s after the coordinators' start, and the load took 120 s. The clients' cold start had a read p99 of up to 8.5 s for 15 s.
- 23 of 76 status requests took over 900 ms.

**Creating the table took 100 s**, against 18 to 20 in earlier runs, and almost no region existed after the first 60. Every disk counted as high, because these machines see a large file system with little free space. The search for a replica then never ended early, and examined all servers for each region. 4d7a44c ends it at the best penalty that exists: among 959 such servers a placement takes 0.7 to 0.9 µs instead of 86 to 91 (shared machine, three runs). That is 11 s for this table on that machine, so it may not explain the whole minute. The creation was not repeated.

## What breaks first at 10,000 servers

By extrapolation, the coordinators, in this order:

1. **Heartbeats.** The interval stops growing at 600 ms, so each coordinator would receive 17,000 a second and hold 70,000 connections. Leases would need an aggregating tier, or a longer lease and a slower recovery.
2. **Manifest commits.** Flushes at the utility's rate per server come to about 1,300 a second, and compactions add to that, against the 4,000 measured. Servers would have to commit several regions in one transaction.
3. **Memory.** Every coordinator mirrors every manifest: 1 GB at 130,000 regions with three files each. Every server holds the whole catalog.
