# Partial partitions

**Decision.** Nodes relay each other's connections around failed links (`network/overlay`). Leases, recovery and replication then see only complete partitions, which they already handle. Raft, the start gate and clients use direct links only.

## Problem

The rule: while a majority of coordinators reach each other, and three server machines reach them, each other and a copy of the data, every region serves within 30 s. Release 0.2.0 broke it until the cut healed, because several components assume that reachability is transitive.

| Faults (20 regions) | Cause | Regions failing after 45 s, simulated | Now: all serve after, on real processes |
| --- | --- | --- | --- |
| A follower is dead, and a server is cut from the other | Too few grants for a lease, too few suspicions for a fence | 4 | 4.5 s |
| The leader is cut from two servers, and another dies | Only the leader recovers logs | 4 | 4.9 s |
| The leader is cut from four of nine servers | It fences servers whose logs it cannot reach | 3 | 5.7 s |
| Three servers are cut from three, and one dies | Data and healthy servers are on different sides | 20 | 4.9 s |

The last column is one run each, with TLS, eight regions and light load on a shared machine. Of 100 random link matrices, 42 met the rule's condition and 7 of those had a lasting outage. In 31 others the status counted fewer regions than were failing.

## Options

**A connectivity matrix that drives policy.** Not built. The leader would collect every node's links, transfer the leadership to the best coordinator, fence the servers outside a clique, and restrict assignment and replica choice to it. That changes five components and still misses the rule: the last copy of a file, or a log's last witness, may be on a server that other servers reach and no coordinator does. Recovery would have to be delegated to servers, and fenced servers would have to supply files. Fencing down to a clique also discards capacity, up to half the cluster.

**Relaying (chosen).** The idea is that of Nifty (Alfatafta et al., OSDI 2020), done here with tunnels on the peer port instead of switch rules. No safety rule changes, since a tunnel is only a slower connection. It gives more than the rule asks: paths suffice in place of links. Its cost is that relayed traffic crosses a third machine, and a coordinator if no server can relay.

**Routing tables from periodic probes.** Rejected by arithmetic: all pairs of 1,000 servers are a million probes per period. A link is instead probed only after a write has gone unanswered for a second. A search tries the coordinators and 12 random servers, so its cost does not depend on the cluster's size. Above 13 servers, a path that needs one particular server may take several searches.

## Details that mattered

- After a search succeeds, the old route is probed again. Otherwise a peer that resumes or restarts during the search looks like a cut, and loses its connections. This takes 1.5 of the 4 s to a new route.
- A relay's refusal must not reach the lease grantor as the peer's refusal, which means a dead process.
- Each direction finds its route by itself. A move across a fresh cut therefore reached a target that could not yet read the region's files. Such a move waits [until the target reaches the owner](bug-H420-move-across-a-failed-link.md), unless the owner has direct links to fewer than two servers; it then counts as impaired and gives up its regions.
- A first version tried the direct link only when the relayed one was not stalled. An idle link was always stalled by the check of idle links, and stayed relayed after the heal.

## Results

`TestRandomLinkMatrices`, seeds 1 to 3,000: 3 to 9 servers, 3 or 5 coordinators, one or two waves that each cut up to 40% of the links, half of them one way, and kill or isolate nodes. All passed.

| Seeds | Count | Last failed probe after the last fault: median, p99, maximum |
| --- | --- | --- |
| The rule's condition holds | 1,117 | 1.0, 9.0, 15.1 s |
| It holds with paths in place of links, and a coordinator can lead | 2,477 | 3.5, 12.8, 18.1 s |

Twelve matrices that met the condition, each with a dead node, ran for 40 s on real processes and etcd. The last stall ended within 6 s.

## Limits

- A starting server learns of other servers from a coordinator, so it needs a direct link to one.
- Replica choice avoids relayed peers [like slow ones](slow-machines.md#duties). Throughput through relays was not measured.
- Heartbeats that bypass the overlay, such as datagrams, must fall back to a connection while a grant is missing. Without heartbeat replies on a connection, each one-second catalog poll would also cause a probe.
