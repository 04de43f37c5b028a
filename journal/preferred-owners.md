# Regions return to a preferred owner

**Decision.** The first server of a region's replica set is its preferred owner. A planned move changes it, and a failover or a handover does not. The leader moves a displaced region back as soon as that server can write again. Until then the balancer counts the region for it, and the region is not compacted.

## Problem

In release 0.3.0 a restarted server got regions back only from the count balancer: after 5 s, 8 in each pass, and not the ones that it had owned. In a rolling restart of 12 servers, one server rose to 291 regions against a mean of 100, 14% of the table was copied, and balance took 40 s.

## Where the preference is stored

| Option | Result |
| --- | --- |
| A field of the manifest | A new format, so unusable during the upgrade from 0.3.0, which is a rolling restart too. |
| The coordinators' memory | Unknown to the owner, whose repair rewrites the replica set, and lost in a restart of the coordinators. |
| The order of the replica set | Chosen. Release 0.3.0 already writes the owner first, and keeps the order in a failover. |

An owner of 0.3.0 does not reorder the set when it moves a region within it. So at cluster version 1 a server takes regions back only in the minute after its restart; otherwise the failback would undo each move of the balancer.

The first version let a move commit the new order with the copied files, before the route. The region then looked displaced during the move, and a move that failed was completed as a failback. The order now changes only with the route.

## Pace

Three moves to a server run at once, or one for each of their owners up to eight, each with a standby that is warmed first, and a flush of what was written since the takeover. Handing the unflushed log back was rejected: its owner is live, so that log is not final, and every rule of recovery would need a second form. Sending the sampled hot keys was rejected too: a region that was away for 3 s has about one.

The first return waits 250 ms. Each further restart or fence within 10 minutes doubles that, up to 5 minutes. `node check-stop` waits for displaced regions, so that they do not pile up on the last servers of a rolling restart.

A region waits while another server of its replica set is down, because the move would replace that one.

## Thousands of regions

The return of 8,000 regions ran 125 moves at once. A third of an owner's CPU time rebuilt its region index after each. Most of the rest was flushes: of inherited logs, for each move, and for each new standby. They are smaller than a slice of the background budget, so none ever waited for it.

- The index is now spliced, and its map by id is changed in place.
- While a server has reads, each of those steps takes 256 KiB of the budget, which is about its 2.5 ms of CPU time. Other moves relieve their owner, and do not wait.

Three servers with a core each and 24,000 regions, 800 gets and 300 inserts a second, on five idle cores. One run each; the ranges are over the windows of 2 s during the return.

| | Get p99, ms | Longest get, ms | Insert p50, ms | Regions a second |
| --- | --- | --- | --- | --- |
| Before | 27 to 42 | 354 | 31 to 43 | 480 |
| After | 5 to 16 | 37 | 1.5 to 4.7 | 55 |
| After the return of the first row | 5 to 9 | 20 | 1.7 to 2.0 | |

So that return took about 150 s instead of 17, and `check-stop` waited as long. No run showed the impairment that was once reported there. A first version charged 512 KiB, and nothing for inherited logs. It returned as few regions, while the servers still used 1.8 cores instead of 1.2 (busy, one run each).

`national-slice.json` at a tenth of its rate, with 4 million rows and a restart, on six idle cores. Three alternating runs, from the restart on:

| | Slow gets | Longest get, ms |
| --- | --- | --- |
| Before | 1,472; 4,372; 1,233 | 68; 116; 45 |
| After | 180; 1,870; 234 | 25; 76; 24 |

The target is none. In the first of those runs most fell into the second of the process's start; the second was not traced. On five saturated cores there was no clear gain: 36,114 before and 30,942 after, one run each.

### Moves are limited by their number

A dump of the owners' goroutines showed the budget at its floor, and 60% of its steps going to flushes that the move would make anyway. Since 0febff01 only those flushes are paced. Three servers shared two cores, with 9,000 regions and the load above; one run each, with the coordinators on busy cores.

| Moves | Regions a second | Get p99 in windows of 3 s, ms |
| --- | --- | --- |
| Paced like the flushes, eight streams | 60 | 5 to 7 |
| Both in the class of flushes | 60 | 6 to 7 |
| Paced with four times the flushes' weight | 115 | 6 to 7 |
| Not paced, eight streams | 355 | 10 to 12 |
| **Not paced, three streams** | 260 | 8 to 11 |

At that rate 8,000 regions take about 30 s. On ten idle cores, with four servers and 16,500 operations a second, 1,000 regions returned in 4.5 and 5.4 s instead of 7.9 to 11.0. The crash and the return together had 481 and 4,672 slow reads, against 793 to 1,645. The worse run had the most contended host, so the cost in slow reads is not resolved.

On 60 machines a server's 133 regions took 5 to 6 s in three streams, which waited mostly for round trips. They come from 12 owners, so they now get eight. That has not run there.

## What is copied

`kobalt-maintenance.json` with a quarter of the data (1.0 GiB, 1,600 regions, 12 servers in three racks), all processes on one saturated machine with 8 cores. One run each; only the counts carry over.

| | Rate | Copied by the rolling restart | Most regions on a server, mean 133 |
| --- | --- | --- | --- |
| Failback, and no compaction while a replica is down | 0.15 | 174 MiB | 174 |
| New files also wait for a replica that is starting | 0.1 | 0 | 179 |

The second run also has the deferral of standby flushes, which was not measured apart. Every region returned, the last of each server 3 to 6 s after its start in the first run.

The flush after a takeover is tiny, but often makes a compaction of the whole region due. Its output went to a substitute, and was then copied to the returning server. In a test with a server away for 15 s that was 76% of the table, and is now under 1%. A region with 16 files, a requested compaction or a full disk does not wait.

That alone gained little in a rolling restart, where a server is away for 150 ms. It registers before its stores are open, and refused chunks for up to 400 ms more. Writers substituted it, and then suspected it, just when the deferred compactions began. Now they wait for it, as long as for any lagging replica, and the audit's own tracking of starting servers is gone. Holding such calls in the server was rejected, because they share connections with lease probes.

## Added servers

A pass of the balancer moved 8 regions to a server, one at a time, so 107 regions needed over 30 s whatever their size. Counts, unlike rates, are exact without a new report, so a pass now moves 40 for them, in three streams. A drain uses three streams too.

With the full table of `kobalt-maintenance.json` (1,600 regions, not aged), a tenth of its rate and that machine, three added servers had 80% of the mean region count after 35 s. The background budget was the limit. Two further changes made that 22 s, one run each:

- Among the regions of the fullest server, the balancer takes one whose replica set is closest to a copyset of the target. In a model of that cluster, 327 moves then need 380 copies instead of 558.
- It starts 2 s after a change of membership instead of 5 s.

Replacing only one member of each set would need 327 copies. It was rejected, because nearly every moved region would then have a replica set of its own, and more triples of failures would lose data.

## A stop during an inventory

The rolling restart's test failed in 2 of about 90 runs: six regions never returned. An owner listed the servers once for its inventory and again for the placement. A server that stopped in between was dead for the placement, but had no grace period in the inventory, so it was replaced at once in every replica set of that owner. Both now use one list.
