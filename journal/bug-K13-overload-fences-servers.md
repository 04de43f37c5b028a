# K13: overload or a cold start may fence healthy servers

Status: open. Two fixes ended the storms of probes and searches, but 960 servers with a sixth of a core each still [stay saturated after an overload](#what-remains).

**Found by** a model review of the journal.

**Symptom.** Earlier runs on many machines fenced healthy servers under saturation and at a cold start with TLS, and 16 of 959 without a fault.

## The first fix

**Tried.** Four servers, three coordinators and the load shared four cores, without TLS. 4,000 concurrent scans on 4 and on 1,000 clients, and then as many gets and puts, were started for 15 s each. The coordinators logged no fence.

Six TLS servers and three coordinators then got 1,500 clients, a tenfold burst for 20 s, and a cold start of all clients within it. Release 0.5.0 on 0.4 cores at 66,000 operations a second had no fence. Neither had 0.6.0 on one core at 26,000, although 9,883 calls failed before the generators, on two cores, ended the run.

**A saturated machine among 60.** With 16 servers on each, a bulk load and three pauses of coordinators, 92 servers were fenced in five minutes, as silent or slow. That was after the fix of [H2901](bug-H2901-searches-sustain-overload.md). One machine then stayed saturated until the run ended, at least 30 s later. Few of its connections succeeded, and its servers together still dialed 530 times a second. Their regions had moved, and were available.

**Cause.** A node whose connections all fail ran one search after another, each with 12 dials, and a pass over every server every two minutes. The handshakes are part of the load that makes the connections fail.

**Fix.** While a failed pass forbids the next one, a search that reaches no relay pauses the node's searches for 16 s (at 1,000 servers; not at all up to 200). A pass after such a search is followed by 50 times its duration without one, instead of ten times. A search that reaches a relay is subject to neither rule.

An isolated node among 1,000 that writes to 30 peers, in simulated time, one run each:

| Dials a second | Before | After |
| --- | --- | --- |
| In the first minute | 25 | 23 |
| In the second minute | 8.5 | 0.7 |
| Over 20 minutes | 16.1 | 2.8 |

**Rejected.**

- A pause after every failed search: dead peers would delay the repair of a link.
- A pause from the first search: a pass needs two searches for one link, so a node that reaches one server would find it much later.
- Ending the pause at any answer: a saturated node receives late answers all the time.
- Failing the searches during the pause: each link would then repeat its direct probe, and wait for its own backoff after the network heals.

**Cost.** Direct links need no search, so a node rejoins as before. A link that stays cut after an isolation is relayed up to 18 s after its end. If only a few of 1,000 servers become reachable then, finding them can take ten minutes instead of two.

**Test.** `TestIsolatedNodeOfALargeClusterComesToRest`, which shows the dials and not the fences, `TestIsolatedNodeOfALargeClusterRecoversWhenItsLinksHeal` and `TestDeadPeersOfALargeClusterPauseNoSearch`.

## The storm on 60 machines

A run at 5c646e98, with the first fix, had 16 TLS servers on each of 60 four-core machines, three eight-core coordinators, 20,000 regions and a preload of 2.2 million rows. The network's tunnels take over a core of each machine, so a server had about a sixth of one.

The first step of the load took 12 s. From the following flush, all machines were saturated, and each server dialed about 90 times a second. `status` was never answered again, and nothing had changed 50 s after the load was killed. About 300 servers were fenced as silent or impaired. The coordinators kept their leader. A machine had 10,000 sockets in FIN-WAIT-2 and thousands in CLOSE-WAIT, and in one server about 330 handshakes waited for the limiter. With four servers on each machine, the same workload ran well.

## The second fix

**Reproduced** with 256 TLS servers on eight cores and three coordinators on two, all data in memory. Other work shared the cores. Idle, the servers used about four. `bench` created 5,000 regions, began a preload, and was killed after 25 s.

**Cause.** Overload makes links silent, and each gets a probe and then a search. These time out, so the links stay silent and are checked again. Counters showed about 3,700 dials a second for searches, 700 for direct probes, of which 97% were accepted and not answered in time, and 600 for calls. The first fix pauses searches only after a failed pass, and a late peer starts no pass.

**Fix.** If a search finds no path, and most of its relays accept the connection without answering, the node ends the search, and starts no check, search or pass for 20 s. Relays are a random sample, so a few paused peers do not cause that. Neither does a cut, which accepts no connection. The rule is off for up to 200 servers.

Each row has one number for each run, about 35 s after the load was killed. The last two runs without a change alternated with the three of the fix.

| Change | Dials a second | Incarnations ended | `status` |
| --- | --- | --- | --- |
| None | 3,786; 6,009; 6,126 | 0; 28; 18 | No answer |
| No checks at all, as a control | 22; 72 | 0; 3 | Healthy |
| A server skips the handshake of a caller that has closed | 5,632 | 12 | No answer |
| After such a search, one check in 4 s, with its whole search | 4,477 | 19 | No answer |
| The fix | 40; 28; 24 | 0; 0; 2 | Healthy |

In a fourth run of the fix, other work left the servers two to four cores, less than they use when idle. The benchmark never opened the cluster, and `status` was not answered.

- **Wrong guess:** that handshakes for callers that have closed sustain the storm. Skipping them changed nothing.
- **Not tried:** a growing pause before a call redials. Calls were an eighth of the dials.
- **Cost:** Among over 200 servers, a link that fails or heals during an overload is noticed up to 20 s later. Behind proxies, a node that has lost most of its links looks overloaded: a search without a result pauses its repairs for 20 s, and it finds no path of several relays.
- **Test:** `TestNodeOfAnOverloadedClusterRarelyDials`, which shows the dials and not the fences, `TestCutLinkIsRelayedAfterAnOverload`, `TestLatePeersAmongAnsweringRelaysAreNoOverload` and `TestSmallClusterLimitsNoChecks`.

## What remains

The storm on 60 machines had a larger share of calls. One server there had 86 connections for calls in a dial or a handshake, beside 14 probes, 53 tunnels that it relayed, and 103 links that waited for a search. The 11 probes of its search all waited in a handshake, so the rule should apply there. But calls still redial without a pause, and a network that loses packets under load also ends established connections. Whether that alone sustains a storm needed those machines.

They ran the same workload again at b802cd41, on another set of machines, once with and once without a fault:

| Fault | Result |
| --- | --- |
| None | The preload ended in 34 s, and 16,500 operations a second ran for 30 s without a failed request. The median get took 9.7 ms, and the p99 61. There were 18 false failovers, and 50 regions were unavailable while the table was dropped. |
| 100 busy loops on every server machine for 20 s | The read p99 fell to 0.4 s after the loops, and then rose to 4 to 9 s. A machine was saturated again, and dialed 1,100 times a second. That lasted until the run ended, 110 s after the loops. 1,270 requests had failed, none was wrong, and `status` was not answered. |

So the preload no longer started a storm, but an overload did. That run was not profiled, and its load was not stopped. The redials of calls are the suspected cause.

**Left to try.** A growing pause before a call redials a peer whose handshake timed out.

**Test.** `TestCallerDialsAPeerThatAnswersNoHandshakeLessAndLess` is expected to fail. It shows the redials, and not the storm.
