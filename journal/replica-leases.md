# Leases from the log's replicas

**Decision.** The other replicas of a server's open log segments grant its lease and notice its silence. The coordinators grant only while no segment does. This replaced the datagrams to the coordinators, the lease that grew with the cluster, and the coordinators' probes of peer ports.

## Problem

In release 0.3.0 a silent machine cost 464 ms and 1,749 slow reads. A timeout of 120 ms gained nothing: the coordinators granted every lease, so a 300 ms stall of two of them stopped every server. Their outage stopped all reads, and above 300 servers the timeout was 1.6 s or more.

The same design hid a bug. A refused connection made the leader seal a log while the fence was in flight. If the leader then changed, the owner stayed live and never wrote again. Now only a fence or a surrender precedes a seal, an owner that finds its log sealed takes a new incarnation, and a refusal is no evidence at all.

## Why it is safe

A recovery must seal one replica of each open segment before the log can be final. A server that holds grants from all other replicas of one segment therefore holds one from a process that the recovery waits for. The remaining case is its own replica, whose seal ends the lease directly. Each rule below has a test and a mutant.

- A sealed replica grants nothing, and answers when its last grant has ended. A restarted one waits 500 ms, the longest grant.
- A segment counts only while both the stored state and the state being committed list it.
- The incarnation's record names the rule before the holder uses it. A finalization rewrites that record in place; a new incarnation would have moved every region.

Every test on the in-memory cluster also fails if a recovery commits a route while the previous owner's lease is valid. With the seal's wait removed, that check failed 2 of 60 simulation seeds, and the checker of histories added none. The final protocol passed 1,460 seeds.

**A lapse.** The holder's expiry is a time before which no other owner existed. A request needs only that this time is after its arrival: a later owner's writes are then concurrent with it, and the view holds only durable records. That is weaker than a lease that is valid at the pin, so a waiting request pins nothing, and a grant that arrives expired is of use.

**A write's reply** needed a valid lease, and with a lease of 50 ms each stall would have made outcomes unknown. Three syncs in an unsealed segment prove as much as a grant. The reply now fails only if the lease has ended.

**The recovered log is the proof of expiry.** A first version had a separate step that accepted one answer from each segment, so that a table could be dropped while its log awaited a machine. A review broke it: a replacement under the same name answers for a process that still runs beyond a partition. Drops and grants of rights now wait for the log, unless the owner has surrendered or has no regions.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who reads datagrams | One goroutine, once a tick. A timer's goroutine runs next, and it reads before it counts silence. | A reader woken by the network. Under overload it queues behind the requests, while the timer goes on counting. It also costs ten wake-ups a tick. |
| Who accuses | The replicas. One that leaves the last segment is told so. | The holder, of its replicas. That needs no release, but a server that is in few segments has no witness. |
| Where accusations become suspicion | In each coordinator, so the monitor's majority and a new leader work as before. | In the leader alone, which may be in the failed rack. |
| The measure of noise | The age of the fastest replica's grant: the server's own stalls and links. | That of the best segment. With three servers, one death would raise the timeouts of both accusers. |
| The coordinators' lease | Twice the replicas' silence, from 100 to 900 ms. | Always 900 ms. Each hiccup would have made the next failover wait that long. |

## Wrong first versions

- **A cut between two halves of the servers fenced all six**, although each reached the coordinators. A holder that has lost enough replicas for a suspicion now requests a lease from the coordinators, and an unexpired grant overrules accusations. A lost rack does not cause that request.
- **Servers that were cut off together accused the others when the cut ended**, before the first datagrams arrived. A new accusation now needs a prompt reply from that coordinator, and none late for 100 ms.
- **A full segment used up the standbys during an outage of the coordinators**, so that one peer's death stopped the writes. A log now stays in a full segment while no majority answers.

- **A renewal on the connection always asked for the longest timeout.** A hiccup causes one, and a server that failed in the next 10 ms was suspected after 1.5 s. That happened to one server of a rack on a busy machine.
- **A confirmation waited for the coordinator's next read of all live servers**, as in 0.3.0. After an election that read queued behind one to the dead leader, for 220 ms. It now reads two keys of its own.
- **A hedged read could go to the same silent coordinator twice**, so a successor opened its regions 400 ms late.

## Stalls

Six servers, their coordinators and the generators on one eight-core machine, with `kobalt-tenth.json` at half its rate. Every 6 s a random server was stopped for 20 to 500 ms, 20 times, with the same draws in each run. The stalls alone make about 11,500 slow reads. A takeover on so few cores costs 150 to 250 ms and about 700 slow reads elsewhere, so it does not pay for any of these stalls. Each row includes those above it, and the runs were on two such machines. The last row overlaps the first: it shows no gain and no loss.

| Version | Takeovers | Slow reads of 1.75 million, each run |
| --- | --- | --- |
| Release 0.3.0 | 2 to 4 | 13,242; 14,181; 15,102; 16,968 |
| A timeout that forgets a stall with a half-life of 5 s | 14 | 65,582 |
| The stalled server remembers it for minutes; standbys outlast a fence by 2 s; flushes for new standbys wait | 7 | 16,656 |
| Instead, its replicas wait 450 ms for two minutes | 3 | 16,466; 16,592 |
| A lease of up to 500 ms, and no refusals during the renewal after a stall | 5 | 15,595 |
| A server that is back before the plan does not get its regions at once | 3 | 14,281; 15,032; 16,371 |

I expected fewer takeovers to suffice. With three, stalls above 250 ms still cost 100 ms more than in 0.3.0: the lease had lapsed, all but 256 of the waiting requests were refused, and their clients backed off. The last row removed two reads of 1.0 and 1.4 s, for which the returned server had replayed its whole log.

The replicas' wait was [later replaced](silence-timeout.md) by one of the stalled server alone.

Letting the returned server keep its memtables would make a needless takeover free. It was not built: they may hold records that the final log lacks. A takeover has no flush and no file copy on its path; the return of each region flushes it once, and 133 regions were back within 2 s.

**A late process is not a silent machine.** During the repair after a rack's loss, a live server sent nothing for about 60 ms and was fenced. The supervisor's stall report, which the first version had deleted, came back as an ordinary request for a coordinator's lease.

## Figures

On an idle machine with 32 cores, at cf89227, one run of each workload. No reply was wrong, no request failed, and no healthy server was fenced.

| Fault | Workload | Longest read; write, ms | Slow reads of its regions | Other regions' p99, ms |
| --- | --- | --- | --- | --- |
| A silent machine, three times | `kobalt-aged.json` | 84 to 92; 87 to 91 | 294 to 346 | 1.4 to 1.8 |
| A crash | The same | 43; 47 | 142 | 1.4 |
| A silent rack | `kobalt-zone.json` | 217; 211 | 3,549 | 6.3 |
| Two of three coordinators, for 20 s | The same | 20; 33 | 124 | 3.3 |
| A silent rack with the leader | The same | 912; 911 | 13,709 | 57 |
| A silent server among 300, three times | 6,600 operations a second | 244 to 409; 283 to 431 | 6 to 21 | 47 to 53 |

Of the 85 ms, 50 are the timeout and 20 to 30 the recovery. The last two rows precede the fix of the confirmation: their recoveries took 285 to 317 ms, except one of 38. The 300 servers also kept 23 cores busy, so that calm reads had a p99 of about 15 ms and the timeouts rose. During the rack's repair and return, single seconds had a read p99 of up to 18 ms.

On eight-core machines:

| Condition | Result |
| --- | --- |
| Three crashes in each of two alternating runs | Longest read 59 to 136 ms; 83 to 169 with 0.3.0 |
| A silent rack with the leader, at a tenth of the load, after those fixes | Longest read 491 to 569 ms in three faults, and 521 to 810 before. The election takes 300 to 400 of it. On a slower machine: 608 to 730. |
| Two of three coordinators stopped for 10 minutes, 16,000 operations a second | No failure in 8 million reads. Longest read 45 ms, longest write 92 ms. Read tails grew with the unflushed memtables, and one read took 161 ms during the flushes afterwards. |
| All nodes on two cores with 8 to 100 busy loops, for 4 minutes | No fence. 153 slow reads of 180,000; 41 with 0.3.0, one run each. |
| All nodes on one core, `overload.json` at a quarter of its rate for 140 s, with a read p99 of up to 6 s | No fence and no failed request. |
| 60 servers that saturate the machine | No healthy server was fenced. |

In simulated time, with 1% loss and 10 to 40 ms of jitter each way, the replicas' lease never lapsed in two minutes, and the timeout was 50 to 290 ms.

A timeout of 40 ms was not tried. Machines have been seen to stall for nearly 50 ms, and 50 already accuses after a stall of 40.

## An hour each

3a5c9bd against release 0.3.0, with six servers, side by side on different virtual machines. Such machines differ in speed, and each figure is one run, so only the absence of fences is shown. Neither version fenced a server, failed a request or gave a wrong reply.

| Condition | Reads | Slow reads: 0.3.0; now | Calm read p99, ms | Server cores | Peak memory of a server, MiB |
| --- | --- | --- | --- | --- | --- |
| All nodes on two cores, with 8 to 100 busy loops for 20 s of each minute; 990 operations a second | 2,701,640 | 4,399; 2,186 | 4.9; 4.1 | 0.58; 0.59 | 394; 577 |
| All nodes on one core, `overload.json` at 0.08 of its rates | 13,200,866 | 7,452,720; 7,644,646 | 1,442; 1,204 | 0.65; 0.65 | 608; 912 |
| Separate machines with TLS, 1% loss and 20 ms of jitter between the nodes; 2,000 operations a second | 5,402,618 | 31,092; 38,576 | 8.6; 9.2 | 0.96; 1.09 | 626; 854 |

First attempts at 0.15 and 0.2 of the rates were limited by their generators, and were discarded.

The first row also had 2,322 flushes and 2,003 compactions, against 103 and 79, although no region moved. The causes were [purges of small regions](reclaiming-space.md#many-small-regions), and for the memory [two copies of each block](block-cache.md#two-copies-of-each-block). Both are fixed.

## Every state has an exit

| State | Exit |
| --- | --- |
| Live, with a lapsed lease | The next grants, or a fence after the silence |
| Live, with a sealed log or a revoked lease | It ends the incarnation; its next registration fences it |
| Fenced, and still served by its replicas | The first seal that reaches one of them, or a coordinator's reply |
| Fenced, with a log that awaits machines | One returns, or an operator declares them gone |
| Expired, with regions | The assignment, which any leader repeats |
| Expired, without regions | Its log is deleted once no manifest needs it |

## Costs

- Without datagrams to the coordinators, a cluster at version 1 notices silence after 1.5 s instead of 400 ms, until it is finalized.
- A server whose replicas have all failed too is fenced after 5 s. Its log cannot be recovered before one returns, and a shorter time would fence servers that reconnect after an outage of the coordinators.
- Simulated time costs about 2 ms of CPU per server and second.
- An idle server takes 3.5 to 4.6% of a core instead of 2.1%, and its supervisor 0.7% instead of 0.6%, mostly for 100 wake-ups a second. A coordinator of 12 servers takes 9% instead of 15%.
