# The metastore's start gate

**Decision.** etcd never restarts on its own data: a member joins as an empty learner, or the best log seeds a new group. [Restarts with a coordinator absent](absent-coordinator.md) says which slots have to answer for that.

## Problem

Raft assumes that a member's disk never goes back in time. A test shows what happens when one does: two of three members acknowledge 100 writes, one of them returns with its earlier disk, and it elects a leader together with the member that missed the writes. All 100 are gone (`TestOldDiskLosesWritesWithoutTheGate`). No marker in the directory helps, because a copy carries the marker with it. So every start has to be treated as suspect, and it has to be quick, since every cluster test begins with one.

## Options

**Rejoin as a learner; after a full stop, resume the two best logs.** An earlier prototype on etcd's public start-up path kept all writes. It took 2.4 s for a first start and 0.14 to 12 s for a rejoin. The slow cases were etcd's own waits: 5 s of peer uptime before a membership change, and 7 s for a lost publish proposal. Reading the source showed two more problems. A joining member asks every other member for its version with a 5 s timeout, so two members that join together can wait for each other. And "resume the two best" must cope with logs that end in the middle of a membership change.

**`ForceNewCluster` on the best log.** Rejected from the source, without a run. It discards entries above the locally recorded commit index, and that index lags acknowledged writes on a follower. It also keeps the cluster id, and has no voter left if the best log is a learner's.

**Write the member directory ourselves (chosen).** etcd never restarts on its own data. The best log seeds a new one-member group: a copy of its database with the membership replaced, and a new write-ahead log with all of the old tail marked committed. Everybody else joins as an empty learner, from a directory that already holds the ids and members, which skips etcd's discovery. Bootstrap is the same path with an empty database. A group serves only when a majority of the slots vote in it. The price is a dependency on etcd's storage packages, and a database transfer at each restart.

## Details that mattered

- A member keeps its earlier directory until the new one serves. Otherwise the seed's disk would briefly be the only copy.
- The seed polls twice, the second time for promises, which proves that all members were stopped at one instant.
- The new group's term is 2^20 above any term seen. Without that, a coordinator that was left out by a declaration wins the next comparison with its longer log; the test fails when the increment is removed.
- Removing the old tail from the seed makes `TestCrashesLoseNoWrite` fail, so that test does exercise writes that were in the log only.
- At first five slots waited for all five: during rejoins a group could have three voters, and then a write was on only two disks.

## A wrong first version

At first a learner gave up when one poll found no leader, and a voter stopped whenever it had no leader for 600 ms and any member was in the gate. With one-core coordinators on an overloaded machine, one full restart of seven had not finished after 27 s, and logged no warning. It did not recur with logging on, so the cause is inferred: each attempt loads the leader with another snapshot, which makes the next poll time out. Learners now wait while their group exists, voters stay while they could still form a quorum, and each interrupted attempt is logged.

## Figures

Local timings on a shared 32-core machine, loopback, no TLS.

| Case | Time |
| --- | --- |
| First start, 3 members, empty | 0.10 to 0.28 s |
| Restart of all 3, small database | 0.08 to 0.17 s |
| Rejoin of one, small database | 0.05 to 0.10 s |
| Rejoin; 130,000 regions (34 MB), 1,000 servers, one core each | 2.0 to 2.5 s; up to 13 s when other work took the core |
| Restart of all 3 at that size | 3.4 to 3.5 s; up to 8.6 s when other work took the cores |
| Next write after a coordinator is killed | 0.07 to 0.45 s; up to 0.94 s when other work took the cores |

Ticks were 30 ms, and are [now 50](idle-cost.md); elections take 300 to 600 ms. An idle coordinator used about 5% of a core.

`TestCrashesLoseNoWrite` kills and pauses real processes under load, also inside the gate, and gives one of them an old or empty disk in each round. Four seeds of 20 rounds, on 3 and on 5 members, lost none of about 48,000 writes. Dropping unsynced data, as a power loss does, is not part of it.
