# H148: administration waited while the leader refused connections

Status: fixed.

- **Found by:** a model engineer, sweep of the simulation: seed 59865 at 496d5bcc.
- **Symptom:** The leader refused incoming connections for 33 s, as behind a firewall's REJECT rule, and stayed the leader. A move, a split and a snapshot waited until the fault ended.
- **Cause:** Only the leader executes an admin request, and a server must connect to it for that. Its check of its links covered only those that it dials.
- **Fix:** It also counts the coordinators whose link probes have arrived in the last 3 s. Without a majority of those for three rounds, it hands over to a voter that has both.
- **Rejected on paper:** The leader could fetch requests from the followers over its own connections. That is a second path for every request, for a leader that should not stay.
- **Tests:** `TestLeaderThatRefusesConnectionsHandsOver` runs etcd. The in-memory cluster has no elections of its own, so the simulation's model of them has the same rule, and `TestSplitCompletesAfterTheHandoverOfARefusingLeader` covers the waiting request.
