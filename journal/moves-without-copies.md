# Full and hot servers hand regions to their holders

**Decision.** A server with too many regions or too much load gives regions to the other holders of their files, as a clean stop does: no copy, no paced flush, and no replacement of a replica that is down. Regions that leave a full successor keep their preferred owner.

| Target on 60 servers | Before | Now | |
| --- | --- | --- | --- |
| The busiest server has at most 1.5 times the mean of regions | 1.68 to 1.77 for the whole outage of a rack | 1.41 to 1.42 after the next pass | Met in simulation, [except until that pass](#what-stands-in-the-way); **missed** [on 60 machines](#the-levels) |
| A saturated server is relieved within 15 s | 21 s to over 25 | 11 to 12 s | Met on one machine for added load; **missed** for [withheld time](#a-starved-server) |

The first row is simulated. [One trial on 60 machines](#on-60-machines) missed the second target with 31 s, and led to two further rules. Its busiest server had 1.39 times the mean in the median second, and at most 1.82; about 3,100 of its 11,800 moves were for that. 0.6.0 had 1.45 and 1.99 on the same machines, and its hot server still delayed reads by 17 s after 40 s.

## The busiest server

### Why it had 1.9 times the mean

A model ran 60 production servers in six racks in simulated time (`memcluster`), with 7,980 regions. A third of the servers could be evicted: one about every 8 s, for 5 to 65 s and a probation, and at most six at a time. Every 40 s a server was down for 15 s, and once a rack.

- **Evictions alone give 1.33 to 1.44.** The third server of a copyset with two absent ones has a third more regions.
- **A rack on top gives 1.68 to 1.81.** The 44 remaining servers have 1.36 times the mean on average, and a recovery's limit was 1.45 times *their* mean.
- **Nothing lowered it.** The balancer counts a region for its preferred owner, so that nothing is copied in place of a server that is expected back. To it, a successor with 256 regions had 133.

My first guess was that returns were stuck behind their doubling delay, or that regions had lost their preferred owner. But no server was the home of over 1.05 times the mean, except for a few seconds.

### Options

| Option | Result |
| --- | --- |
| A lower limit in the recovery | Not built. Each region above the limit replays a log, and the limit caused the only stall above 1 s on 24 machines. It was removed instead (c86ee87f). |
| Count displaced regions for their owner | Not built. The count balancer would change their homes and copy files at each eviction, and again after it. |
| Move regions to a holder below the rest level | Planner alone, two seeds: 1.75 fell to 1.58, and 1.86 to 1.71. The holders of a full server's files are successors of the same servers. |
| **Move along the shortest chain of holders** | Planner alone, 30 seeds: 1.53 to 1.86 fell to 1.37 to 1.47, with 120 to 655 moves and no copy. Six evictions without a rack stayed at or below 1.34, with 0 to 94 moves. |

It starts above 1.47 times the mean of all servers, or 1.08 times that of the present ones if that is more, and ends at 1.38 and 1.04. The figures of this section are of [the first levels](#the-levels), 1.35 and 1.25. A server takes its regions back only up to the second level, and `check-stop` does not wait for the others. With only one absent server nothing is shed: five servers otherwise moved regions during each restart.

| The model, 120 s, three seeds | Without | With |
| --- | --- | --- |
| The busiest server in the median second | 1.40; 1.42; 1.33 | 1.33; 1.33; 1.33 |
| Seconds above 1.5, sampled once a second | 22; 15; 15 | 1; 1; 0 |
| Moves | 3,003; 2,526; 2,648 | 4,537; 3,445; 2,991 |
| Regions that were recovered without a standby | 309; 321; 530 | 312; 326; 398 |

**The cost** is 13 to 51% more moves, each with a flush and a cold cache. The counts of regions without a standby are mostly the model's own, which evicts servers again as their regions return, and vary between runs of one seed. Its moves take no time. With 18 real processes, a round trip of 2 ms and five servers paused, 42 moves took 0.4 s, and the longest read beside 164 later ones took 28 ms (one run).

### The levels

A second trial on 60 machines (ce710e6f) had worse hosts, 68 evictions, and 7 to 12 servers without regions in most seconds. **It made 8,964 of these moves and 13,557 returns in five minutes, and its busiest server still had 1.59 times the mean in the median second,** and at most 2.15. Whether those moves added to its stalls was not traced. With ten servers absent, the others have 1.2 times the mean on average, so a level of 1.25 needs long chains after every change.

| Levels | The planner alone, eleven evictions in turn, 12 seeds: highest share; mean number of moves |
| --- | --- |
| 1.35 and 1.25 | 1.43; 403 |
| **1.47 and 1.38** (73eea7e2) | 1.47; 102 |

After six evictions and a rack they give 1.59 to 1.86, and then 1.42 to 1.47. Counting the servers that await their regions as absent showed no effect in a test, and was dropped.

### What stands in the way

A takeover must use the standbys, so the instant after a rack's failure still has 1.53 to 1.86 times the mean. The next report and pass follow within 4 s. A region whose two other holders are both absent or full cannot move at all without a copy.

## A saturated server

### Why the relief was slow

On 24 machines, one server received 70,000 more gets a second. The leader planned its relief after 6 s, and the moves then took two regions a second. When the load ended, the last 50 took half a second. So they had waited for the [background budget](background-budget.md), which that server's slow reads held at its floor: for their flushes, and for the copies to servers without the files, which also occupied the source's six slots. The planner counted all those regions as gone.

Three further causes were found by reading and in simulation:

- No pass ran within 2 s of an eviction, a fence or a return ([B2002](bug-B2002-crash-loop-stops-balancer.md)).
- A move replaced any replica that was down, which copies the whole region.
- A host that withholds time lowers a server's rate *and* its utilization, so no rule called it saturated. Now a queue of 100 ms in two reports suffices, if that server refuses nothing and at most a tenth of the servers queue. Such a saturation records no capacity, so the server is filled again after ten minutes. In the planner's simulation, a server at 1.35 times its capacity is relieved within 12 s, and was not before. [Real processes do worse](#a-starved-server).

### On real processes

Fourteen servers had 60 regions each. Those of one had 3 MB of files and 1.3 MB in the memtable. That server was pinned to a core of which a real-time loop took 83%, and received 24,000 more gets a second from 300 clients, skewed over its regions. The runs alternated, and every reply was checked.

| | 9aad3b94 | Three moves at a time (ab2d4de9) | One at a time |
| --- | --- | --- | --- |
| The last second with a get over 100 ms ends at | 24; over 25; 21 s | 12; 11; 11 s | 11; 12; 9 s, and two single seconds later |
| Gets over 100 ms | 60,434; 105,772; 10,966 | 26,284; 18,595; 20,382 | 16,008; 19,857; 1,380 |
| Longest get, ms | 617; 880; 311 | 629; 873; 679 | 461; 564; 202 |

The first moves begin after 4 to 6 s in all of them, because saturation must show in two reports. **The unpaced flushes take processor time from a server that has none,** so the longest get is no shorter, and in one pair twice as long. A single run with six moves at a time, and 87% of the core taken, had a get of 9.6 s against 2.5, and was calm after 13 s against over 30.

One move at a time was best here, where a move waits for the processor. I kept three: on real machines a move mostly waits for about ten round trips to the saturated server, and the handovers of 24 machines took 45 to 85 ms a region and stream. At that rate one stream needs 4 to 7 s for 80 regions, after 6 s of detection. The limit applies to each pass.

### A starved server

Six servers had 5,000 gets a second each from 600 clients, evictions were switched off, and a real-time loop left one of them 4% of a core. Three alternating pairs of runs lasted 25 s each.

| | Without the rule for withheld time | With it |
| --- | --- | --- |
| The first move | None in any run | After 9 s; none; after 18 s |
| Gets over 100 ms | 68,715; 1,186; 45,197 | 37,822; 6,651; 32,954 |

The second pair was barely saturated. In the other two, gets still took over 100 ms at the end, with 15 and 8 of 40 regions moved.

**What stands in the way is the measure of the queue.** A report has the age of the event loop's first ready connection at that instant. In the third run with the rule, successive reports had 138, 39, under 20, 49, under 20, 357, under 20, 566 and 457 ms, while the longest get of each second took 257 ms or more. The rule needs two in a row above 100 ms. The loop takes 256 events at a time, so the rest probably wait in the kernel, unseen; that was not traced. Next, report the time since the loop last found no event. A machine this slow is normally evicted first.

### How much the holders take

A server has twelve peers with its files. Up to 1.1 times the mean they have little room, and the rest would need copies of 500 MB at the budget's floor. The planner's simulation had 60 servers at a tenth of their capacity, one of them down, and one with more load; three seeds each.

| A holder takes a region | Demand of the source before any copy ends: from 0.5; 1.4; 1.9 times its capacity | Moves from 1.4 times |
| --- | --- | --- |
| Up to 1.1 times the mean, as before | 0.35–0.38; 0.84–0.94; 1.14–1.28 | 121 to 131 |
| Up to 1.3 times (ab2d4de9) | 0.20–0.21; 0.83–0.87; 1.14–1.18 | 120 to 122 |
| Up to 0.8 times a saturated source's rate (f48b0e3a) | 0.20–0.21; 0.32–0.34; 0.42–0.44 | 393 to 571, with twice the copies |
| **That for the first half of its load, and then 1.3 times** (a6c21e1e) | 0.20–0.21; 0.73–0.75; 0.99–1.01 | 118 to 179 |

In the third row the holders become hot, and their own holders are the same servers, so they copy.

### On 60 machines

One trial of 0e9eb7a0 had 40 billion rows and hosts that withheld up to 45% of the hot server's time. That server got 70,000 more gets a second just while its regions were returning. **Its reads waited for up to 22 s, and for over a second until 31 s after the load began.** It handed 43 of 140 regions to holders after 5 to 9 s, and 22 more after 20 s. Another 60 moves ended only when the load did, so they were copies at the budget's floor. The planner had counted them as done, and so had nothing left to give to the holders.

Since then a hot server has at most six pending copies of large regions, so the others remain for later passes. And a server above three times the mean is treated as saturated by its holders, whatever its reports say.

| The planner's simulation, six seeds, some without reports of saturation | Demand before any copy ends, from 1.4; 1.9 times the capacity | Moves in the whole cluster |
| --- | --- | --- |
| a6c21e1e | 0.72–0.85; 0.96–1.20 | 118 to 245 |
| With both rules | 0.33–0.45; 0.45–0.56 | 248 to 963 |

That accepts the cost of the third row above. On the fourteen local processes, two alternating pairs were calm after 11 and 12 s with both rules (15825b34), and after 11 and 12 s without. Their longest gets took 4.4 and 1.6 s, against 0.8 and 2.0, so that case shows no gain. The first run with the rules also ended in a stall of 6 s, which delayed the coordinators' heartbeats too, and was not traced. The rules had not run on real machines when this was written. In the second trial, also without them, the moves began after 5 s and the hot server had 76 of 165 regions after 24 s, but reads timed out until the load ended; that was not traced. Regions still return to a server whose requests wait, and those that returned in the last 5 s cannot leave.

## Compatibility

`MoveRegionRequest.keeps_replicas` is a new field. An owner of 0.6.0 or earlier ignores it and makes an ordinary move, which changes the preferred owner. For a hot server the request [names live replicas](bug-B2722-mixed-releases-relieve-no-hot-server.md) for that case. The move from a full one fails there while a replica is down, which is better than a copy.
