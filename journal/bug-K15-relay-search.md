# K15: above 13 servers, the search for a relay had no bound

Status: limit. The only relay among 1,000 servers is now found within 30 s. A path that needs two particular servers is still found only by chance. If few of N servers reach any coordinator, the others need up to N/12 searches.

**Found by** a model review of the journal.

**Symptom.** On the in-memory network, the only usable relay among 500 servers was not found within 30 s.

**Cause.** Each search tries the coordinators and 12 servers, which it drew independently.

**Fix.** Successive searches try every server before they repeat one, and also the relays of another link. After its second failed search, a node tries all servers, 128 every 1.5 s. It does so once for each failure and for one link at a time, and stops when the peer answers or is fenced. For a coordinator, only a node that has reached no relay does so. The longest of 30 in-memory runs with 1,000 servers took 20.3 s.

**Tests.** `TestSuccessiveSearchesTryEveryServer`, `TestOnlyRelayOfALargeClusterIsFoundWithinThirtySeconds`, `TestNodeThatReachesOneServerOfALargeClusterFindsAllItsPeers`, `TestSilentPeerCausesAtMostOnePassOverAllServers`. `TestCallsBetweenTwoLargeGroupsWithOneLinkWaitUntilTheNetworkHeals` asserts the remaining wait and its end.

**Cost.** If a server is silent for about 8 s and is not fenced, as without a coordinator majority, each of its peers makes one connection to every server.

**Rejected.** Finding the only link between two halves of 1,000 servers takes up to 250,000 probes, because nothing else distinguishes that pair. Every complete partition would cause all of them. A pass of all servers for a dead coordinator would be a million probes.
