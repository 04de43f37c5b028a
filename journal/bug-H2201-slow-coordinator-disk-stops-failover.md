# H2201: with one slow disk, or slow links, a majority of the coordinators elects no leader, and no failover runs

Status: fixed. [H2930](bug-H2930-slow-voter-delays-many-regions.md) and [H3110](bug-H3110-slow-disks-delay-restart.md) have what remained.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A follower's disk took 0.5 or 0.8 s for a cache flush, and the leader crashed; or the coordinators had a round trip of 400 ms. No failover ran while that lasted. `status` was `healthy` before the crash, and afterwards asked to reconnect coordinators that answered.
- **Cause:** The election timeout was fixed at 300 to 600 ms, below the two syncs and the round trip of a vote. The timeouts of polls, link probes and admissions were fixed too.
- **Fix:** An election raises the timeout to four times the measured latency of a commit, and repeated ones double it. The other timeouts follow the measured round trip or double. A slow disk gets fewer syncs that no commit needs, and one that takes half a second is impaired in `status` and `check-stop`. [The design and its measurements](slow-coordinators.md).
- **Rejected:** A longer fixed timeout, which delays every failover after a leader's crash.
- **Cost:** While the timeout is raised, the next election takes up to 10 s. While commits take 400 ms, a lost coordinator keeps its vote for 30 s. Each coordinator opens one more connection a second to each other.
- **Limit:** At 1.5 s a flush, the failover took 83 s. No connection opens at a round trip of a second, so such nodes do not reach each other.
- **Test:** `etcd/election_timeout_test.go`, with two mutants. No regular test has a disk on which etcd itself is slow; that needs a block device.
