# H111: a leader whose link dropped large packets kept its role

Status: fixed.

- **Found by:** an independent model tester, history.
- **Symptom:** Without TLS, the leader's rack dropped packets above 1,400 bytes. The regions of that rack stayed unavailable for over a minute.
- **Cause:** The leader copies a log's tail itself. Raft's heartbeats and the link probes of [H38](bug-H38-leader-without-connections.md) are small, so they passed.
- **Fix:** A probe and its reply carry 10 KiB.
- **Tests:** `TestLeaderWhoseLinkDropsLargePacketsHandsOver`, and a mutant.
- **Cost:** That traffic, every second, from each coordinator to each other. `GateRequest` and `GateReport` have a new field. Earlier releases ignore it, so their replies stay small.
