# H148: administration may wait while the leader refuses connections

Status: not reproduced. Only a simulation seed shows it.

- **Found by:** a model engineer, sweep of the simulation: seed 59865 at 496d5bcc, the only failure among 59001 to 60000.
- **Symptom:** The leader refused incoming connections from 1.0 s to 33.8 s, as behind a firewall's REJECT rule, and stayed the leader. A move waited for 31.0 s. It, a split and a snapshot completed within 70 ms of the fault's end. The checks reported no read or write.
- **Cause:** Untraced. Probably the client had no connection to the leader, and found no other path to it.
- **Not tried:** Real processes, release 0.4.0, and any fix.
