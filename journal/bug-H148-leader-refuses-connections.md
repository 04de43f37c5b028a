# H148: administration may wait while the leader refuses connections

Status: open. `TestSplitCompletesWhileTheLeaderRefusesConnections` is expected to fail. No fix was tried.

- **Found by:** a model engineer, sweep of the simulation: seed 59865 at 496d5bcc, the only failure among 59001 to 60000.
- **Symptom:** The leader refused incoming connections from 1.0 s to 33.8 s, as behind a firewall's REJECT rule, and stayed the leader. A move waited for 31.0 s. It, a split and a snapshot completed within 70 ms of the fault's end. The checks reported no read or write.
- **Cause:** Only the leader executes an admin request, and a server must connect to it for that. No coordinator forwards one, and a leader does not resign because it accepts no connection. The test's leader is fixed, so it does not show whether etcd would keep that leader.
- **Not tried:** Real processes, release 0.4.0, and any fix.
