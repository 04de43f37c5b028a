# A restart that clients do not notice

**Decision.** A stopping server moves its regions to their successors through the ordinary move, three at a time ([more when it is late](stalls-of-moves.md#the-handover-that-timed-out)), and keeps their preferred owner. What remains after 10 s is recovered as after a crash. A move announces its manifest to the target while it commits, so a region stalls for one transaction. The server redirects clients for a moment afterwards, and registers again only when it can store its peers' writes.

## Results

`kobalt-maintenance.json` at 241d24c, with default settings, on an otherwise idle 32-vCPU AMD EPYC machine: an aged table of 4.1 GiB, and a final scan of 1% of the meters. Restarts and upgrades alternated. In the five completed runs no request failed, no reply was wrong, no healthy server was fenced, and the host withheld under 3 s. [The first design](#the-first-design) was measured earlier, so the differences include other changes since then.

| Measure | Target | Restart | Upgrade from 0.3.0 |
| --- | --- | --- | --- |
| Longest read, ms | 50 | 53, 52, 47 | 52, 83 |
| Longest write, ms | 50 | 57, 55, 45 | 71, 87 |
| Slow reads of 7.5 million | 1,000 | 1,937, 1,095, 812 | 3,752, 3,510 |
| Most regions on a server, mean 133 | 200 | 174, 174, 174 | 206, 209 |
| Copied by the restart | 1% | 3,680 bytes, 0, 0 | 1.5%, 1.1% |
| Added servers have 80% of the mean region count, s | 30 | 19, 15, 16 | 18 |
| The restart of 15 nodes, s | 75 | 50, 46, 48 | 36, 37 |

**One restart of three met every target, and the further aim of 100 slow reads is far off.** Most slow reads, and nearly all over 35 ms, fall 1 to 3 s after a stop, while regions return to the new process. The full runs have no trace. On 8 cores such reads coincided with that process's collections, which is the first thing to examine.

**The upgrade misses them.** Its second run above ended after 88 s, with 4.4 million reads. Another was cut off at a time limit without a report, while the host withheld 5.6 vCPUs. Every stopping server runs 0.3.0, which chooses the successors and hands over in one step. The twelve seconds with those stops had 2,525 and 2,641 of the slow reads, both longest writes, and the read of 83 ms. The rest is mostly this release's return of regions, which has no announcement before the finalization. The copies were not traced; owners of 0.3.0 flush and compact while a replica is down. Draining each old server first would avoid its handover, but with paced flushes, which took up to 5.5 s a server on 8 cores. It was not tried.

**Sixty servers** in six racks, with 8,000 regions, 100 clients and 1,300 operations a second, shared ten busy cores and kept their data in memory, at 07a10098. Each took 2.2 to 4.9 s, `check-stop` included, and none had over 152 regions, where the mean is 133. The run's window ended after 56 of them. No request failed.

## From one step to single moves

The [first design](#the-first-design) closed the log and handed all regions over at once, which stalled the whole server for 20 to 52 ms. A trace gave each slow request its region and the phase of that region's move. It ran on an 8-core virtual machine: six servers, 800 regions, 0.9 GiB, 200 clients and 4,100 operations a second. Each row is one run of 125,000 reads, from which the host withheld under 2 s.

| Design | Slow reads | Longest read; write, ms | A move stalls reads; writes, median ms | Restart, s | Flushes; compactions |
| --- | --- | --- | --- | --- | --- |
| One step, with the journal read directly | 160 | 42; 77 | 9; 16 in a return | 29 | 1,641; 13 |
| Single moves (3251c47) | 121 | 26; 60 | 9.7; 21 | 31 | 2,127; 153 |
| Also the announcement, an early flush and spread polls (ade67ad) | 71 | 30; 29 | 4.5; 4.6 | 29 | 2,259; 165 |

The counts rank little: later runs of the same design had 236 slow reads, and 1,100 to 2,300 when the host withheld 12 to 28 s. The stalls are medians of 800 moves. **The cost** is one more file for each region, and so more compactions, and a stop of 1 to 2 s instead of 0.1.

| Cause | Change | Effect |
| --- | --- | --- |
| After the commit, the target read the manifest from the metastore (3.2 to 3.5 ms) and then promoted its standby (1.3 to 1.7). | The owner sends the manifest beside the commit, and the route stores a random id of that attempt. | 0.1 ms each |
| Writes paused for a flush, which takes three syncs and a commit. | The move flushes before it pauses. | 17 of 800 returns still flushed during the pause, instead of nearly all |
| The fence answered every client's poll at once. A process with 200 clients stalled for up to 24 ms, although no region was moving. | The replies after a clean stop are spread over 200 ms. | Bursts of over five slow reads at three of six stops before, and at none after |
| A starting server read four journal files with readahead, which queued up to 64 MiB on the disk that all servers shared. | It reads directly, 132 KiB at a time. | 440 to 830 writes over 25 ms in most starts before, at four times the rate; none after |
| A compaction that was running when a replica stopped copied its output to a substitute and back. | It is canceled, as it would not start. | In a test, 32 MiB copied before and none after |
| The flushes for lost standbys went on while the next server was down, because their delay counted from the start of the feed. | It counts from the replica's fence, and is checked before each flush. | In a test, 322 KiB copied before and none after. |
| Repair replaced a server that stopped during its inventory, with no grace period. The regions lost their preferred owner. | The inventory and the placement use one list of servers (fa14a07). | A restart test failed in 1 of 111 runs before, and in none of 321 after. One contended run copied 3.6%, which is about one successor's regions. |
| A region that an operator had moved was exempt from its return for a minute, and `check-stop` waited for it. | The exemption binds only the balancer. | A test times out without it. With 0.3.0 and a move, split or merge every 0.4 s, 24 checks waited at most 3.3 s. |
| Every catalog version made each server's scheduler pass over all its regions. | Only a changed setting does. | Not measured by itself |

**The announcement is a safety rule.** The manifest of a failed attempt must not open, hence the id. A late announcement must not open a region twice in one epoch, so the target ignores it once its catalog has the route. Both have mutants. Cluster version 1 has no id, and reads the metastore.

**What remains** are reads of regions that are not moving: 69 of the 71. Handovers and returns raise servers and coordinators from 1.8 cores to between 3.9 and 4.6, and no task has over a sixth of that. Most of those reads were on the restarted server, during the seven collections of its growing heap.

### Tried and rejected

- **Paced flushes in a stop.** The budget was at its floor, and a stop took 2.5 to 5.5 s. Unpaced it takes 1 to 2.
- **A heap ballast of 512 MiB** for a server's first 10 s, against those collections. Three pairs of runs were too disturbed by the host to show a gain, so it was never committed.
- **Serving reads through the transaction**, with successors that hold writes until the old owner has retired. It was not built: it binds a third server that recovers the successor, and does nothing for writes.

**Wrong guesses:** that most slow reads during a return wait for their own region, which 89 of 4,276 did; and that 8 cores at a quarter of the rate model the full machine. They were saturated, and every process stalled.

## The first design

Commit 3251c47 removed it. It needed no flush, because the successors inherited the final log.

Three runs at 7050c3e had the conditions above. No request failed and no reply was wrong. Servers and generators used 20 vCPUs on average, and the host withheld 0.3 in the first run.

| Measure | Target | Runs | |
| --- | --- | --- | --- |
| Longest read, ms | 50 | 76, 46, 47 | Met in two |
| Longest write, ms | 50 | 126, 81, 82 | Missed |
| Slow reads of 7.5 million | 1,000 | 7,297, 5,004, 4,040 | Missed |
| Those in the restart's window | | 7,133, 4,446, 3,872 | |
| Most regions on a server, mean 133 | 200 | 174, 175, 176 | Met |
| Copied by the restart, % of the table | 1 | 1.3, 0.02, 1.05 | Met in one |
| Added servers have 80% of the mean region count, s | 30 | 18, 17, 17 | Met |
| The restart of 15 nodes, s | 75 | 56, 48, 46 | Met |

Most slow reads fall in the second of a handover or the next one, as 100 to 600 for each stop. A handover took 20 to 52 ms. On smaller clusters, traces showed reads stopped for 10 to 35 ms of it: one transaction, the successor's read of the manifests, and the opening. Writes wait throughout. The return of regions had 30 to 90 slow reads a second.

**As an upgrade from 0.3.0** there is one run, at a02162a, from which the host withheld 2.3 vCPUs. It took 54 s, with no failed request or wrong reply; the longest read and write took 132 and 245 ms, one server had 206 regions, and 1.0% was copied. Its 103,328 slow reads say little: before the first stop, the cluster of 0.3.0 alone had about 8,000 a second, and after the last one under 250. All its handovers are those of 0.3.0. Its added servers did not join, because the benchmark gave them the earlier binary; 7050c3e fixes that.

### Its causes of delay

"Small" is six servers with 800 regions, 139 MiB and 11,000 operations a second on a busy 8-core machine, where only counts are reliable.

| Cause | Change | Effect |
| --- | --- | --- |
| The ports closed with the surrender, so a client with a stale route met a refused connection and waited for its poll. | They stay open until the clients have left, for at most 300 ms. | One redirect instead, in the in-memory cluster. Not timed by itself. |
| A restarted server registered, and then read its journal for 300 ms or more. Peers' writes failed, they suspected it, and their compactions wrote whole regions to substitutes. | It reads the journal first, four files at a time. | With the next row, small: 80 to 122 MiB copied before, 1.0 and 3.5 after |
| Each region was flushed for a standby on the third replica, and again when the server was back. | That flush waits up to 5 s while a replica is down or the region is displaced. After a crash, a new standby comes that much later. | Small: 2,100 to 2,360 flushes before, 1,661 after |
| A final log has no replicas that grant, and the request for a coordinators' lease waited until 150 ms after the last slow heartbeat. | It is sent at once. | In-memory cluster with a 30 ms commit: reads waited 16 to 36 ms in three of ten phases; now under 10 in all |
| Only a takeover raised the processor count, and a stop froze it. A restarted server collected its small heap five times in 3 s, for 15 to 24 ms each. | Every transition raises it for 2 s. | No gain shown with four servers on 8 cores: 168 to 516 slow reads, against 232 to 415 |
| Each promoted region fetched the end of the log. | The last records go with the feed. | No gain shown: handovers took 39 to 59 ms, against 45 to 52 (small) |

### What failed in it

**Promoting the standbys beside the transaction** (82cb42c, removed in 0a5bd48). It should have shortened the wait of writes. But the promotion's two metastore reads waited behind the transaction, so it ended after the assignment, while reads were stopped. On a loaded machine, reads stopped at 5 to 15 ms and the last region opened at 35 to 89; in sequence, at 8 to 32 and 27 to 44.

**A wrong guess:** that repair or the return of regions changed replica sets. A log of every plan showed no such change.
