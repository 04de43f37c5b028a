# H2930: when a failover needs a coordinator whose sync takes over half a second, it can take a minute

Status: open. It is the remainder of [H2201](bug-H2201-slow-coordinator-disk-stops-failover.md), with which no failover ran at all.

- **Found by:** a model that tried to break the fix of H2201.
- **Symptom:** A follower's disk takes 750 ms for a flush, and the leader and a server with 100 regions crash. The regions served after 38 to 71 s. With one flush of a region a second, a single region took 23 to 52 s. At 400 to 500 ms, every run took at most 26 s. If every coordinator's disk is slow, their restart took 30 s at 150 ms and 90 s at 400 ms.
- **Cause:** Each commit and each read waits for the slow voter's log, which takes two or three flushes. The reassignment needs about ten in sequence. The new owners then opened regions without standbys in waves 4 s apart, which was not traced. A restart needs about 70 flushes for its seed alone.
- **Attempt:** [Fewer syncs and steps](slow-coordinators.md#the-election-timeout) brought one region in an idle cluster to 12 to 23 s. A leader now raises its election timeout before a slow commit deposes it: with all three disks at 750 ms, a silent server's region served after 13 to 14 s in three runs, against 4 to 43 s. `status` names a disk from 0.5 s. Batching the metastore calls of those opens was not tried.
- **Test:** The script `failover/slow-voter-delays-many-regions`, which is expected to fail.
