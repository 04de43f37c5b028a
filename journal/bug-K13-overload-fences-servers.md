# K13: overload or a cold start may fence healthy servers

Status: open. Among 960 servers, a saturated machine can stay fenced.

**Found by** a model review of the journal.

**Symptom.** Earlier runs on many machines fenced healthy servers under saturation and at a cold start with TLS, and 16 of 959 without a fault.

**Tried.** Four servers, three coordinators and the load shared four cores, without TLS. 4,000 concurrent scans on 4 and on 1,000 clients, and then as many gets and puts, were started for 15 s each. The coordinators logged no fence.

Six TLS servers and three coordinators then got 1,500 clients, a tenfold burst for 20 s, and a cold start of all clients within it. Release 0.5.0 on 0.4 cores at 66,000 operations a second had no fence. Neither had 0.6.0 on one core at 26,000, although 9,883 calls failed before the generators, on two cores, ended the run.

**On 60 machines.** With 16 servers on each, a bulk load and three pauses of coordinators, 92 servers were fenced in five minutes, as silent or slow. That was after the fix of [H2901](bug-H2901-searches-sustain-overload.md). One machine then stayed saturated until the run ended, at least 30 s later. Few of its connections succeeded, and its servers together still dialed 530 times a second. Their regions had moved, and were available.

**Left to try.** Lengthen a node's pause between searches while they all fail. That delays the repair of a failed link on a node that also has dead peers.

**Test.** `TestIsolatedNodeOfALargeClusterComesToRest` is expected to fail. It shows the dials, not the fences.
