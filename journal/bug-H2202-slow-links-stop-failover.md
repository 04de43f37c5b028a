# H2202: a coordinator leader with slow links to the servers keeps its role, and recovers no log

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** The leader's packets to the servers took 2.05 s. A crashed server was fenced, and its regions stayed unavailable while the delay lasted.
- **Cause:** Each seal had a timeout of 2 s, and late replies kept the overlay from choosing a relay. A leader handed over only for a failed disk, or for failed links to the other coordinators.
- **Fix:** A leader hands over to a follower that is [four times faster](slow-coordinators.md#a-slow-leader) for over a third of the servers. The cause may be its links, its processor or its disk. A repeated seal waits up to 8 s for a live server, which covers fewer slow links, and followers of earlier releases.
- **Rejected:** Relaying a slow link, which does nothing for a slow processor or disk.
- **Cost:** The leader sends up to eight more probes a second. A handover repeats the administrative requests in progress, like any election.
- **Test:** `coordinator/slow_leader_test.go`, with four mutants. In the script, the region served within a second.
