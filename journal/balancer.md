# When the balancer acts

**Decision.** The balancer lowers one ordered objective: the load above each server's limit, the variance of each table, that of the totals, the differences between disks, and the variance of each server's successors. It sees saturation and the cost of requests. Each term ignores skew below a threshold. [Full and hot servers](moves-without-copies.md) have since gained moves without copies.

## Problem

A move pauses a region's writes and leaves it with a cold cache, so each one costs slow reads. The balancer must fill new servers and spread hot ranges, and must do nothing about skew that is harmless: Zipf traffic, or the 8% that 12 servers gain when one of 60 dies.

A stress test of 0.5.0, with [its separate rules](#the-rules-up-to-050), found five defects.

| Case | 0.5.0 | Cause |
| --- | --- | --- |
| A hot range in a cluster at 75% | No step in 45 s; 12% of requests failed | A server was hot at 1.5 times the mean *served* rate, which none can reach above 67% |
| The same at 50% | 38 moves onto the saturated server, 40 off it | The count rule undid the load rule |
| A row that saturates its server | Its neighbors stayed | No rule isolated |
| A new table on 60 servers | Spread over 34 after 72 s | A split in two every 8 s |
| Servers are added | One table on two of six | Only totals counted |

On [60 machines](sixty-servers.md#one-successor-with-twice-the-regions), one successor came to own 300 regions where the mean was 133.

## Choice

A weighted sum of the terms was not built: it has no threshold for "even enough", and lets many small gains pay for one overloaded server. With an ordered objective, a step must lower its own term and raise no earlier one, so no cycle exists while the load is constant. Thresholds and memory deal with a load that is not.

| Term | Starts | Stops | A receiver stays within |
| --- | --- | --- | --- |
| Load | 1.5 times the mean, and 2,000 gets a second above it; or saturation | 1.1 times the mean; the mean after saturation | 1.1 times the mean; 93.5% of its processors and of its measured capacity |
| Each table, and then the totals | A count deviates by 15% and over one region | No two differ by more than one, or 5% where that copies | 1.3 times the mean; 80%; not hot in the last 10 minutes |
| Disks | A difference of 5%; from a disk near the mean, a third more free space | | [Two copies at a time](bug-B1001-replica-moves-accumulate.md) |
| Successors | 65% and 3 regions above its share of the copysets | 25% and 1 | The disks' tolerance |

**Load** is in gets: a write counts as two, and a scan as its time over 8 µs or its rows over 100. Release 0.5.0 reports only rows and no saturation, so only the first condition applies to its servers. A server's rate is the sum of the *lower* of each region's last two windows, and is compared with the mean of the *higher* of each server's. So a burst, a scan that passes through the table, and the order of the reports make nobody hot.

**Saturation** must show in both windows: over 85% of the processors at 1.2 times the mean rate, a queue of 100 ms or refusals at 1.1 times, or both at any rate. So is [a queue at 1.2 times the mean utilization](overload-targets.md#a-saturated-server-that-looked-idle). After a minute above 85%, the mean of that period decides, from 1.13 times. The offered load is then taken as 1.4 times the served one. If most servers queue, it is ignored.

**A split by load** applies to a region with 15% of its server's load that fits nowhere. Its owner keeps a sample of up to 1,024 keys of the last 4 s, weighted by cost, and cuts at its quantiles; a row with a whole part's load becomes a region. The leader measures the parts for 0.75 s and plans again at once. Keys whose newest quarter lies beyond the oldest quarter are sequential, and are not split.

**Isolation.** If a region that cannot be split has 60% of a saturated server's load, or takes 0.65 cores of a hot one, all other regions leave. Below 0.6 cores, nothing moves because of it.

**Successors.** A server with a crowded successor gives one region a pass another of its copysets. Until that is done, a recovery gives a successor at most 1.45 times the mean count, and the rest to the other holder, which must replay the log. The ring had doubled peers with two and with three racks; see [the copysets](copysets.md#racks).

A pass no longer waits for the steps of the last one, so a copy of gigabytes delays no relief.

## What failed

| Version | Result | Change |
| --- | --- | --- |
| Offered load as 1.25 times the served, parts as large as a receiver's room | Simulation: 107% of a server's capacity after 12 s | 1.4 times; three parts for each room |
| Receivers bounded by the cluster's mean cost of a request | Simulation: a machine with slow cores was emptied and refilled every 10 minutes | The rate that saturated a server bounds it for six hours |
| Split every region that fits nowhere; a queue of 20 ms is saturation | Real processes: the parts moved after 5.4 s. The receivers then worked off the backlog, looked saturated, and 37 splits made 400 regions of 64; most requests failed | Only regions with 15% of a server; 100 ms; a receiver's saturation is ignored for 5 s too |
| A scan's cost is its elapsed time | A server whose core other processes took looked hot, and kept 5 of 16 regions | Scaled down to the server's processor time |
| Plan the parts only if the server is still hot | The split hid the saturation, and the counts moved cold regions instead | It stays hot until its parts have been planned |
| 120 parts on 60 servers, all moved at once | Writes stalled for up to 10 s, and 329 batches failed: each paused region waited for all the others' flushes | One part a server, six moves at a time: none failed, the longest took 1 s |
| A measured capacity ends only after six hours, or at 1.5 times its rate | Simulation: after a minute at a tenth of its speed, a server kept 16 of 50 regions, and so could never show that rate | It also ends when a request takes half of the processor time that it took then |
| Receivers within 1.1 times the mean, whatever the source's rate | Simulation: one of four servers, at a tenth of its speed, lowered the mean so far that no other had room | Their limit rises by their share of its deficit |
| Offered load as 1.4 times the served for every saturated server | Simulation: a server at 85% without a queue fell to 47% beside a mean of 72%, and was refilled 10 minutes later; seed 126006 never came to rest | Only with a queue, or above 93%. A lower limit for the counts' receivers, 75%, only made other seeds fail. |
| That factor in a cluster near its capacity | Simulation of 12 servers at 90%: a relief left its source at 65% and filled the others to 96%, so the next one was saturated minutes later. Minutes 10 to 40 had 8.2 steps on average and up to 45, over the test's limit in 7 of 100 seeds | The excess is at most twice the cluster's idle share: 3.7 steps, up to 17, and none over the limit. At 1.5 times, one was. With four servers, one late relief still exceeds the limit of 8 steps, in 3 of 200 runs instead of 2. |
| 16 moves a pass | Four passes for 59 parts | As many as there are servers |

A move copies whole files, so 59 parts would each copy their parent three times. I first made the planner wait for their compaction. The owner now rewrites a part under a quarter of its file before it copies it. I expected that to shorten the moves, and it did not with a parent of 5 MB: the limit of 16 was the cause. Its gain for a large parent is arithmetic.

## Results

`planning/balance_test.go` closes the loop around the planner: servers serve at most their capacity, reports have 10 to 30% of noise, and splits are unequal. It runs 4 to 1,000 servers in 0 to 20 racks. It checks that each pass without load lowers the objective, that any state comes to rest and stays there for ten minutes, and each case above within 12 s. The seeds 120000 to 120015 pass.

| 60 servers, 6,000 regions; the worst crash, eviction and crash, or rack | Highest count over the mean | Regions without their standby |
| --- | --- | --- |
| A new table | 1.30 | 0 |
| Each server on one to three of its copysets | 1.93 to 2.32 | 24 to 100 |
| After the balancer has moved 56 to 59% of those regions | 1.35 | 0 |

Unless stated, real processes ran on twelve cores that other work saturated, so their latencies mean little.

| Case | Result |
| --- | --- |
| 30,000 rows a second into a new table, 60 servers; two runs | One split at 3.3 and 5.1 s; 59 moves, the last at 10.2 and 14.2 s; no failed request. Two later runs, at a load average above 100, ended at 15.3 and 20.0 s, with writes of up to 6.7 s. |
| The same with the changes for [request ids](#the-request-ids-of-a-hot-row), on ten shared cores; three runs | Split at 5.1 to 5.2 s, and the last move at 12.0 to 12.1 s; no write took over 330 ms. In the run that was examined, 57 moves had ended at 7.8 s, and two for the counts waited until the parts were 5 s old. |
| A hot range in four servers at 75%, on an idle machine; three runs | Split after 5.8 to 6.0 s, moved after 6.6 to 8.5 s. In two runs 0 and 4,057 counts failed; before, 59,000 to 103,000. The capacity differed between the commits for another reason. |
| A row that saturates its server, on an idle machine; three runs | Its server's other regions had left after 7.2 to 11.7 s; before, never. The longest get of the other rows rose from 45 to 183 ms to 840 to 980 ms, [at the split](#the-request-ids-of-a-hot-row). |
| Two servers join four, with three tables of 24 regions | Four of each table on each server within 15 s |
| `kobalt-tenth`; two runs | No split and no move for load. One run moved four regions for the counts, half a minute after the crash. |

A pass over 100,000 regions on 120 or 1,000 servers takes 45 to 50 ms when the cluster is even, and about 0.2 s while a tenth more servers are filled, on a busy core.

## The request ids of a hot row

Isolating a row stalled its neighbors twice. Each part of the split decoded all request ids of the whole. The target of a neighbor's move then did the same, beside the standbys of the other parts, and exceeded the 2 s of its warming.

| Change | Effect by itself |
| --- | --- |
| The parts share the ids of the whole in memory (e22afc60) | Longest get at the split: 635 ms before, 150 after. At the move it stayed at 0.75 to 1.6 s. |
| One open-addressed table instead of two maps (babf94d3) | 240 ns to load an id instead of 1,020 (`BenchmarkLoadBlock`) |

With 42,000 increments a second, the hot server on one core and all other nodes on a second, the longest get of the other rows was 485, 618 and 808 ms at ab3b0656, and 292, 75 and 74 ms with both changes, in alternating runs. No increment failed, against 1,100 to 34,600. Growing the table's results by doubling saved nothing measurable, and exceeded their memory budget.

## Limits

- With 1,000 servers, reports are 10 s apart, and relief takes five times as long.
- The regions beside a hot row keep its request ids for 75 s, because a stored id does not name its row.
- The parts of a split count as regions, so the counts may take further load from a server that was just relieved. One simulated server stayed at a fifth of the mean until its 10 minutes had passed.
- A new leader has forgotten which servers were hot.
- The work of log replicas is charged to nobody, and a get that reads the disk costs the same as any other.
- Replicas do not move for the successors onto a disk that would then give replicas to the emptiest, as in a rack with less space.

## The rules up to 0.5.0

Region counts and request rates are separate rules. One combined score, as recovery uses to rank two candidates, has no natural threshold for "uneven enough".

| Rule | Starts | Stops |
|---|---|---|
| Count | A server is more than 15%, and more than one region, from the mean | No two counts differ by more than one |
| Load | A server has 1.5 times the mean rate, and 2,000 requests/s above it | It is within 1.1 times the mean, or no move helps |
| Split by load | A region on a hot server exceeds the mean server's rate | Its owner finds no split key |
| Split by size | A region exceeds [its own limit](background-spreading.md), of 0.75 to 1 GiB | |
| Merge | A region has [lost all its rows](reclaiming-space.md) | |

No move may make its target hot, so the two rules do not undo each other. A property test runs passes from random assignments and rates; all 3,000 cases reached a state with no further move. The thresholds are judgement and have not been tuned on a workload.

A pass moves at most 8 regions per server, or 40 [to even out counts](preferred-owners.md#added-servers), three at a time per target, and stops adding copies to a target after 1 GiB. It waits 2 s after any change of membership, and leaves a region that an operator moved for 10 minutes.

### Filling order

The first version filled every server that was below the mean. When one of 60 servers returned, it made 180 moves where 133 were needed: servers just under the mean took regions from the 12 overloaded peers, with a copy, while the returned server was limited by its budget. Now servers fill to the floor of the mean before any goes above it. The same case takes 133 moves, all of regions whose files the returned server still holds.

### Cost

Planning one pass for 1,000 servers and 130,000 regions takes 31 ms when the cluster is even and 40 ms with 20 new servers (one core of a shared machine). At that size a pass runs every 10 s, which is also the interval between one server's reports, so the leader decodes at most 100 reports a second.

A pass ends when its last move does, so one slow copy delays the next pass. Drains and recoveries are separate tasks and do not wait.

### Moves after a burst had ended

In `scan-only.json` the balancer moved 30 to 56 of 120 regions, several seconds after the table's load had finished, and even at 1% of the scan rate. A server's first report is its baseline, so the servers that reported before the 1.6 s load counted it and the others did not. The smoothed rate then kept them hot for 20 s. Any short burst on one server has the same effect, and each move costs a flush, a copy and a cold cache.

A server is now hot only if both its smoothed rate and the rate of its latest report are. Taking the lower of the two as its rate was rejected: reports are up to 2 s apart, so when a uniform load stops, the servers that have not yet reported would look hot.

## A relief at a random time

`TestClusterNearItsCapacityComesToRest` failed for 1 to 2% of new seeds with four servers. A server at 91 to 95% beside a mean of 80% was just below the threshold, which noise crossed after any number of minutes. The relief then took its demand as 1.4 times the served, and needed 8 to 11 steps. At a mean of 90%, receivers that had been filled to 95% met two windows with a queue in the same way.

| Change | Failed runs at 80%; at 90% |
| --- | --- |
| None | 3; 1 of 150 |
| No split if four smaller regions can remove the excess | 7; 1 of 300 |
| The factor of 1.4 only above 97% | 3; 1 of 300 |
| Receivers up to 93% | 17; 0 of 1,000 |
| The mean of a busy period decides after a minute, from 1.12 times | 3; 1 of 400 |
| Both of those, without the factor after such a period | 1; 0 of 1,000 |
| The same from 1.13 times, and up to 92% | 0; 0 of 1,000. But a hot range stayed above 103% in 20 of 150 runs of its test. |
| **From 1.13 times, and up to 93.5%** | None of 700 other seeds, at any of the four loads; the hot range passes 150 |

With 12 servers, 2 of 120 seeds fail, before and after. In one, 7 of 12 servers queue at a mean demand of 105%, which counts as a lack of capacity until noise hides one queue, although the other five are at 56 to 73%. In the other, the moves for the successors follow two late reliefs. [T2002](bug-T2002-failing-seeds-were-accepted.md#the-balancer) has fixed both.
