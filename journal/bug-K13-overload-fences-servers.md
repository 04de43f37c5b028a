# K13: overload or a cold start may fence healthy servers

Status: fixed in simulated time; the fix has not run on many machines. A saturated server is still fenced, as any slow one is.

**Found by** a model review of the journal.

**Symptom.** Earlier runs on many machines fenced healthy servers under saturation and at a cold start with TLS, and 16 of 959 without a fault.

**Tried.** Four servers, three coordinators and the load shared four cores, without TLS. 4,000 concurrent scans on 4 and on 1,000 clients, and then as many gets and puts, were started for 15 s each. The coordinators logged no fence.

Six TLS servers and three coordinators then got 1,500 clients, a tenfold burst for 20 s, and a cold start of all clients within it. Release 0.5.0 on 0.4 cores at 66,000 operations a second had no fence. Neither had 0.6.0 on one core at 26,000, although 9,883 calls failed before the generators, on two cores, ended the run.

**On 60 machines.** With 16 servers on each, a bulk load and three pauses of coordinators, 92 servers were fenced in five minutes, as silent or slow. That was after the fix of [H2901](bug-H2901-searches-sustain-overload.md). One machine then stayed saturated until the run ended, at least 30 s later. Few of its connections succeeded, and its servers together still dialed 530 times a second. Their regions had moved, and were available.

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
