# Slow coordinators

Three findings had one cause: the coordinators knew a peer only as working or failed. A majority with a slow disk or slow links elected no leader ([H2201](bug-H2201-slow-coordinator-disk-stops-failover.md)). A leader with slow links recovered no log ([H2202](bug-H2202-slow-links-stop-failover.md)). A leader on a starved host [delayed recoveries and hid slow servers](tail-on-sixty-servers.md#what-stands-in-the-way). Now each coordinator measures the round trip to the others and their disks every second, and both the election timeout and the choice of the leader follow that.

## The election timeout

etcd fixes the timeout at its start, and has no call that changes it.

| Option | Verdict |
| --- | --- |
| A fixed timeout of 5 s | Every leader's crash would cost 5 to 10 s instead of 0.5. |
| Restart etcd with another timeout | Each start passes the gate, which needs elections of its own. |
| A long timeout, and elections started by regiondb | It replaces Raft's failure detection in the common case, for the sake of a rare one. |
| **Change the interval of etcd's ticker** | Chosen. It needs reflection on two fields that never change after the start. An etcd without them fails every test of the package. |

A slower tick also spaces the heartbeats, which would depose the leader at a follower with the usual timeout, or of an earlier release. So such a leader sends extra ones every 50 ms.

The trigger is a new term. A pre-vote must succeed first, so an outage or a partition raises nothing, and the election after it is as fast as before. A leaderless period as the trigger would have slowed exactly those.

The script has a follower whose device takes 800 ms for a flush, and kills the leader and a server. Each row adds to the previous one. The machine was shared, and up to six runs were concurrent.

| Change | Seconds until the region served |
| --- | --- |
| None | Not in 60 |
| Double the timeout at each repeated election; lower it by timed commits | Not in 60. The first leader came after 13 s, and was deposed by its own check of the quorum. |
| Start from four times the measured commit; three times as long for a leader; no timed commits | 30, 34 |
| Pause the checkpoints for four times their duration | 32 to 40 |
| A confirmation of an expiry also reads through another coordinator | 25 to 33 |
| Delay the exclusion of the dead coordinator by 30 s | 23 to 27 |
| Pause the disk probe likewise, and commit the database only at checkpoints | **12 to 23** |

My wrong guess was that an elected leader is enough. A failover needs about ten commits and reads in sequence, each of which waits for the slow voter's log. A trace showed four writers on its device, so that a sync of the log took 1.6 to 2.4 s. The pause of the checkpoints gained nothing while etcd committed the database by itself.

With round trips of 500 and 900 ms between the coordinators, the region served after 7 and 8 s (one run each, at the third row).

## A slow leader

The measure is one step of a recovery: a commit and a call to a server. The leader probes up to eight servers once a second. If over a third of these steps take 32 ms, all coordinators probe the same servers for three rounds of a second. The leader hands over to a follower that is four times faster in each round, for over a third of the servers, net of those for which it is four times slower.

- **A comparison, not a threshold.** If all coordinators or the servers are slow, no handover helps, and none happens.
- **By server, not by the mean.** One server that is slow for everybody would dominate a mean. The net count above a third also rules out a cycle of three.
- **A former leader counts as 100 ms slower for ten minutes.** A follower is idle, as [an evicted server](tail-on-sixty-servers.md#what-the-long-stalls-were) is, so a load that comes with the role would circulate. Now it causes two handovers among three coordinators. A ban of former leaders would have left a third leader with links of 2 s in place.
- **A follower with a full disk may take over.** It commits until its first failed write, and then exits, as it would as a follower. In two runs on processes, the third coordinator led 0.5 s after that write, and no request failed.
- **32 ms, twice the threshold for servers.** A leader that is stopped for 40 of every 80 ms stays. It raises the threshold of evictions to about 100 ms.

On processes, one run each:

| Coordinators | Handovers |
| --- | --- |
| Healthy; or all stopped half of the time, for 20 to 180 ms; or all with round trips of 200 ms; or all with flushes of 300 ms. A minute each | 0 |
| Only the leader stopped like that; or only its flushes at 100 ms | 1 |

`TestLeaderKeepsItsRoleUnlessAnotherIsMuchFaster` has the clusters in which no handover may happen. The rule has not run on the sixty servers.
