# What reads wait for in a return or a clean stop

**Result.** A region's reads stop for one metastore commit, about 10 ms with a round trip of 2 ms. On 24 machines no second of a return or a stop was as long as the longest calm one; the long stalls in those windows belong to slow machines. One case did replay a log: a handover that reached its timeout. It now adds streams when it is late, and interrupts no move.

## On 24 machines

Two runs of 240 s, of 0.6.0 and of 9aad3b94, had the main job's load for each server, 4,000 clients and 5,800 moves. Each second of each server's regions was classed by the logs. The seconds around a failure are left out.

| A server's stall in one second, ms | Seconds | Median | 90% | Longest |
| --- | --- | --- | --- | --- |
| Calm, with under 20% of its time withheld | 7,895 | 7 | 15 | 273 |
| Calm, with more | 1,840 | 18 | 49 | 293 |
| Its regions return, under 20% | 80 | 20 | 66 | 97 |
| The same, with more | 18 | 28 | 61 | 62 |
| It hands them over | 7 | 25 to 32 | | 87 |

So a return costs 13 ms in the median second. The 401 ms in one rack's return were on another server, which was losing 55% of its time. On 60 machines, 52 of 1,400 seconds had a stall above 300 ms, so a window of 15 s often contains one. That probably explains [the returns of 150 to 740 ms](where-the-time-goes.md#the-second-run), but those logs were not examined.

A later trial of 0e9eb7a0 had 60 machines, 40 billion rows and far worse hosts. With under 20% withheld, the median and the 90th percentile were 24 and 88 ms in 5,626 calm seconds, 47 and 90 in 24 of a stop, and 65 and 236 in 222 of a return. The longest second of a stop took 97 ms, and of a return 518. **So returns there still stalled longer than calm seconds,** by more than a commit. The median was 41 ms two seconds before a return, 73 during it, and 34 two seconds after it, so the moves cause that, and not a cold cache. Their phases were not timed there.

## On one machine

Seven or eight servers with 133 regions each, three coordinators and 100 to 600 TLS clients ran in a network namespace on five cores. A TUN device delayed every packet by 1 ms. Time was withheld by stopping a process for exponential periods. Temporary log lines timed each move, and the clients recorded each attempt of a slow request. Every reply was checked.

| 45% withheld, in periods of 5 ms, from | The commit in a stop: median; longest, ms | Then until the owner's catalog has the route | Longest get in the stop; in the 3 s before |
| --- | --- | --- | --- |
| Nobody | 8; 16 | 0; 8 | Under 20; 52 |
| The stopping server | 12; 35 | 0; 23 | 30; 26 |
| Another holder | 7; 11 | 0; 3 | 25; 28 |
| The leading coordinator | 10; 51 | 1; 7 | 27; under 20 |

Each row is one stop. Reads wait for the commit and a redirect, and for nothing else: the flushes and the warming come before, and only writes wait for the last flush.

The longest gets of a return, 77 to 140 ms, came *before* the first move, during the handshakes with the new process, and were on other servers. There the clients share one process, and their cores with the servers. No get waited for a handshake with its own server after the moves had begun, except one.

**Wrong guesses:** that the restarted server's handshakes overlap its first regions, and that a flush's slowest copy delays reads. A first delay device, written in Go, took a whole core and itself caused stalls of 1.5 s. The regions were small, so a cold target with files of 500 MB was not examined.

## Designs

Three alternating runs had two calm stops each, and one with half of the leader's time withheld in periods of 20 ms.

| | Calm stop: gets over 10 ms; longest, ms | Duration, s | With a slow leader: longest get in the stop; in the return |
| --- | --- | --- | --- |
| Three streams | 1 to 13; 12 to 19 | 1.3 to 1.8 | 29, 59, 77; 47, 122, 62 |
| Eight streams | 2 to 16; 13 to 23 | 0.6 to 0.8 | 14, 34, 105; 64, 89, 36 |
| The owner reads until the commit returns | 0 to 3; up to 13 | 1.3 to 1.8 | 11, 11, under 10; 22, 38, 24 |

**The last row is a bound, from a patch that is unsafe** and was not committed. The target, or a third server after it, could accept a write while the owner still answers reads. A safe form makes every later owner hold writes until the old one has confirmed, or its lease has ended. That needs a cluster version, and stalls writes for a lease after a crash in the wrong moment. It would save about 5 ms in a calm stop, and 20 to 80 beside a slow leader, for a few reads. That is what stands between a move's second and the median calm one.

## The handover that timed out

One of 60 handovers had ended after 10 s with "fewer than 3 machines accept a copy". That is also the text of a flush that the timeout cancels. With 210 regions, 3.5 ms of delay each way, and 60% of the stopping server's time withheld, three streams reach the timeout here too.

The remaining regions have standbys, and their recovery took 30 ms. But the target of an interrupted move has already promoted its standby, so that region replays the whole log. In simulated time, with slow commits, this happened to three regions with three streams, and to five with eight. On real machines such a replay has taken up to a second for one region, so it is the likely cause of the 1.9 s. The runs below had no replay, because each interrupted commit applied.

| Five stops of that slow server each, in alternating runs | Three streams | Up to eight when behind a schedule of 5 s (d9984ae9) |
| --- | --- | --- |
| The last move began after, s | 9.0 to 10.0 | 5.2 to 5.3 |
| Stops that left regions to a recovery | 3 | 0 |
| Longest get, ms; 91 to 113 in the 3 s before | 102 to 163 | 103 to 123 |
| Gets over 40 ms | 184 to 333 | 114 to 202 |

In a sixth stop of each, the server had been fenced as silent before. Eight streams at all times would do the same, but their longest get in a calm stop was slightly higher, and each stream is an unpaced flush. No move begins in the last 2 s of the timeout.
