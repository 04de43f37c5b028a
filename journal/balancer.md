# When the balancer acts

## Problem

A move pauses a region's writes and leaves it with a cold cache, so each one costs slow reads. The balancer must fill new servers and spread hot ranges, and must do nothing about skew that is harmless: Zipf traffic, or the 8% that 12 servers gain when one of 60 dies.

## Decision

Region counts and request rates are separate rules. One combined score, as recovery uses to rank two candidates, has no natural threshold for "uneven enough".

| Rule | Starts | Stops |
|---|---|---|
| Count | A server is more than 15%, and more than one region, from the mean | No two counts differ by more than one |
| Load | A server has 1.5 times the mean rate, and 2,000 requests/s above it | It is within 1.1 times the mean, or no move helps |
| Split by load | A region on a hot server exceeds the mean server's rate | Its owner finds no split key |
| Split by size | A region exceeds 1 GiB | |

No move may make its target hot, so the two rules do not undo each other. A property test runs passes from random assignments and rates; all 3,000 cases reached a state with no further move. The thresholds are judgement and have not been tuned on a workload.

A pass moves at most 8 regions per server, one at a time per target, and stops adding copies to a target after 1 GiB. It waits 5 s after any change of membership, and leaves a region that an operator moved for 10 minutes.

## A wrong first version

The first version filled every server that was below the mean. When one of 60 servers returned, it made 180 moves where 133 were needed: servers just under the mean took regions from the 12 overloaded peers, with a copy, while the returned server was limited by its budget. Now servers fill to the floor of the mean before any goes above it. The same case takes 133 moves, all of regions whose files the returned server still holds.

## Cost

Planning one pass for 1,000 servers and 130,000 regions takes 31 ms when the cluster is even and 40 ms with 20 new servers (one core of a shared machine). At that size a pass runs every 10 s, which is also the interval between one server's reports, so the leader decodes at most 100 reports a second.

A pass ends when its last move does, so one slow copy delays the next pass. Drains and recoveries are separate tasks and do not wait.
