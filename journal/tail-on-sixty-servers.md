# The tail on sixty servers

**Result. Every target for 60 servers is missed, and the changes do not lower the number of stalls above a second.** They end the worst ones sooner: the longest of a trial took 9 to 14 s, against 16 to 30 s with 0.6.0. They also cause about twice the moves, and the first rack's failure stalled longer in each pair of trials. No reply was wrong, and a final scan of 433 million rows was right.

These hosts were much worse than [the earlier ones](where-the-time-goes.md#the-second-run): in each second, five to eight servers lost over 40% of their time. So the figures compare only with each other.

## The questions

Most stalls of the earlier runs were never traced. One machine has neither hosts that withhold time by the minute, nor a network that takes a server's cores.

1. **What do reads wait for in those stalls?** That needs real hosts, six racks and each server's full load, but not the full table. It takes 24 servers, the fewest with which a rack's failure leaves several successors in each other rack.
2. **Why do slow servers stay, and how long are the hosts' stalls?** The first cluster showed that they stay, but its logs had neither the probes nor the stalls. The same 24 servers with temporary traces give data on which rules can be replayed.
3. **Do the changes that follow from it shorten the stalls at the full size?** Hosts differ between clusters, so both versions must take turns on the same 60 servers and the same table.

## Method

The machines, table and traffic are those of [the earlier runs](where-the-time-goes.md#method), without the filling of the caches. A local patch of `bench` ran several trials on one table. Before each but the first, all nodes restarted on the other version. Each trial followed 1.5 million writes a server and a warm-up of 20 to 35 s; the first had only 5 s. The clients were those of 0e9eb7a0 throughout.

| Second | Event |
| --- | --- |
| 30 | A crash of a server with at least 100 regions |
| 48, 150 | A server is paused for 12 s |
| 68, 130, 215 | A clean restart, without `check-stop` |
| 88 | A rack with a coordinator is paused for 12 s |
| From 112, and from 170 | Five servers lose another 45 to 65% for a minute, to a real-time spinner on each core. Its bursts are exponential, with a mean of 5, 15 or 40 ms. |
| 175 | A rack is cut off for 15 s |
| 240 to 280 | One server's regions get 70,000 more gets a second |

Both trials of a pair had the same targets and spinners. In the last pair, 0.6.0's second pause hit another server.

## Twenty-four servers

Four trials had 3,200 regions and a small table: one of 0.6.0, and three of 9aad3b94. The two without spinners had no stall above 670 ms, and those with spinners had one of 1.1 s and three of up to 1.5 s.

| Stall | Cause | Change |
| --- | --- | --- |
| 0.2 to 1.5 s, again and again for a minute | A very slow server stayed, because milder ones filled the limit of a tenth | [Displacement](slowness-by-waiting-time.md) |
| 0.6 and 1.1 s after a failover | A few regions replayed a whole log without their standbys | [No limit on a successor, and faster standbys](overlapping-failures.md) |
| A silent machine's fence after about 450 ms | One needless fence raised the timeouts of all that server's replicas | [Only its own](silence-timeout.md) |
| Up to 2.3 s on a hot server, for 22 s | Its moves ran at the background budget's floor | [Moves without copies](moves-without-copies.md) |

## Sixty servers

The trials ran in this order. Each later build has changes that the trial before it led to, so only the last is the final code. Stalls are in ms, and the counts are of the first 240 s.

| | 0e9eb7a0 | 0.6.0 | ce710e6f | 0.6.0 | **b9903abe** | 0.6.0 |
| --- | --- | --- | --- | --- | --- | --- |
| Server-seconds with over 40% withheld, of 17,400 | 1,504 | 1,685 | 2,174 | 1,939 | 2,318 | 2,277 |
| Slow reads; slow echoes, % | 39; 38 | 36; 35 | 45; 44 | 35; 34 | 47; 46 | 47; 46 |
| Longest stall of the first 28 s: median second; worst | 137; 810 | 170; 1,209 | 338; 1,692 | 161; 565 | 573; 1,754 | 196; 955 |
| Seconds with a stall above 1 s | 21 | 71 | 51 | 61 | 63 | 55 |
| The longest | 13,623 | 30,000 | 10,644 | 30,000 | 9,441 | 16,440 |
| The crashed server's regions | 159 | 56 | 207 | 65 | 294 | 893 |
| The paused servers' regions | 385; 2,390 | 146; 229 | 399; 1,059 | 261; 19,565 | 510; 310 | 434; 508 |
| Any regions in the 3 to 4 s after each rack's failure | 1,504; 1,387 | 804; 30,000 | 1,891; 2,577 | 573; 2,613 | 6,470; 5,054 | 934; 3,511 |
| The worst of three clean stops, its own regions | 90 | 556 | 430 | 103 | 93 | 73 |
| The busiest server's regions, times the mean: median second; most | 1.39; 1.82 | 1.45; 1.99 | 1.59; 2.15 | 1.64; 1.94 | 1.48; 1.79 | 1.57; 1.87 |
| Evictions; moves | 28; 11,817 | 11; 4,924 | 68; 20,324 | 15; 5,023 | 21; 9,125 | 19; 5,165 |
| The hot server's stalls stay below 1 s after | 32 s | Not in 40 | Not in 40 | No figure | No figure | Not in 40 |
| Failed requests, in all 280 s | 0 | 43,416 | 167,602 | 48,453 | 0 | 49,538 |

30,000 is the requests' timeout. In the two trials without a figure, the hot regions' server was evicted, so their load was spread from the start. **The final code's relief is thus unmeasured on real machines.** The failures of ce710e6f that the report shows were of the hot load, and were not traced.

## What the long stalls were

| Trial | Stall | Cause |
| --- | --- | --- |
| 0.6.0, all three | 16 to 30 s, for up to a minute | A server that lost over half of its time kept 85 to 180 regions, and its queue grew. |
| 0e9eb7a0 | 13.6 s | An eviction during a rack's cut. Its regions [had no healthy holder](overlapping-failures.md#the-last-healthy-holder). |
| 0e9eb7a0 | 1.5 and 2.5 s | The leader lost over half of its own time, and its recoveries took up to 1.4 s. |
| ce710e6f | 1 to 10.6 s | Slow servers displaced each other without end, faster than their standbys returned. |
| b9903abe | 6.5 s | After the rack's failure, regions without standbys opened in 1.5 s, and reads then took 4 to 5 s inside one successor. It probably read from a holder whose disk took 577 ms, and which was evicted 3 s later. |
| b9903abe | 9.4 s | The server whose queue grew for 16.4 s under 0.6.0. It was evicted 14 s after its stalls had passed 3 s. |
| b9903abe | 1.8 s, before any fault | Not traced. Two servers were evicted for their disks in that trial. |

**My wrong guess was that evicting sooner and more often helps.** It did on one machine and in replays of the 24 servers' traces, where about a tenth of the servers were slow. Here more were, at all times. An evicted server looks fast because it is idle, so each displacement only exchanged two slow servers, at the price of a takeover. Shedding the successors' excess then added 8,964 moves. The final code displaces only from 250 ms, waits for standbys before a fence, and sheds from 1.47 times the mean.

## What stands in the way

- **No stall above 1 s.** With the spinners, 10 to 13 servers are slow at once, and at most six may be evicted. The others are about 50% busy and lose 17 to 22% of their time, so a higher limit would saturate them when a rack fails. A server that must stay has to be relieved in part, and each move needs a flush on that server.
- **A rack.** It leaves some regions with only slow holders. They wait for a replay, and then for remote reads. A second standby would remove the replay, for 7% of the CPU time and 320 MiB, but not those reads.
- **A silent machine.** Its timeout is four times its own recent stalls, which [a shorter one turns into false fences](silence-timeout.md). The successors are slow too.
- **A slow leader** delays every recovery, and raises the threshold of every eviction. It keeps its role. This is the next thing to build: each coordinator at times lost 30 to 58% of its time.
- **A restart or a return.** Clean stops were within the calm stalls of their trials. A return costs [one commit for each region](stalls-of-moves.md), and its median second had a stall of 65 ms against 24.
- **The busiest server.** A takeover must use the standbys that exist, so a successor reaches 1.8 times the mean before it sheds. Shedding from 1.35 did not hold 1.5 either.
- **Relief** begins when the server's reports show a queue, which [on a starved machine takes 9 s or more](moves-without-copies.md).
