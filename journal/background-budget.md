# One budget for background work

**Decision.** Each server has one rate for all background bytes, between 16 MiB/s and 1 GiB/s, which follows its read latency. The classes that are active divide it by weight. It replaces the limits of [repair](repair-rate.md), log repair, log scrubbing and backups, and the three [CPU pacers](background-pacing.md); the [age rule](reclaiming-space.md) removed the two of purges.

## Problem

The limits had no total. After a rack's loss, repair, log repair, flushes and moves each started at its own rate. The pacers ignored latency, so three gets a second held a requested compaction to a sixteenth of a core.

## Options

Only the chosen ones were built.

| Question | Option | Assessment |
| --- | --- | --- |
| Signal | The engine's read timer | It starts after the wait for a processor, which is where background work hurts. |
| | The runtime's scheduling delays | Per process, so useless in simulated time, and blind to the network. |
| | An empty call to the peer that last got a chunk, the lateness of the timer before it, and block reads (chosen) | It covers both servers' processors, the link and the disk. It runs only while work is waiting that may raise the rate. |
| Order | Strict priority | A long repair would starve compaction, and time out backups. |
| | Weights (chosen) | A last copy gets at least 85%. An unused share is not passed on; the rate rises instead. |
| Ordinary compactions | They follow the latency too | The controller works by provoking delay, so it would raise the calm p99 for work that nobody awaits. They keep the former rate of about 8 MiB/s. |
| Floor | 64 MiB/s, as repair had | That is half of a 1 Gbit/s link. It stays for last copies only. |
| | A baseline that adapts to noise | An overloaded server would then accept more overload. |

A byte of rows costs several times the CPU of a copied byte. The budget does not weigh them: the controller finds the rate for whatever mix runs. The scrubber keeps its daily schedule, and charges the budget too. A coordinator has no reads to follow, and repairs dead servers' logs at the floor.

## Repair after a rack's loss

`workloads/rack-repair.json` on a 32-core virtual machine with one disk: 12 servers, 90 million rows, 66,000 operations a second. Four servers return empty after 7 s, and receive 1.9 GiB. The versions alternated. The p99 covers all single-row reads from 5 s after the crash until three copies.

| Version | Cores withheld by the host | Three copies, s from the crash | Read p99, ms | Worst second, ms |
| --- | --- | --- | --- | --- |
| Separate limits (2e3cf47) | 4.4; 1.8; under 0.25 | 15; 15; 13 | 21.6; 14.4; 51.5 | 42; 21; 129 |
| One budget (5c7784c) | 5.2; 0.8; 0.8 | 29; 16; 18 | 17.5; 6.3; 7.7 | 45; 23; 14 |

The target is a p99 under 10 ms. It was met in two runs of three, and **missed** in the one in which the host withheld five cores, and in the worst second of every run. The ranges overlap, so these runs prove no gain. They do show the price: repair took longer in every run, and twice as long on the noisy host. In the two quiet runs the worst second came as the empty servers started; its cause was not traced.

## Requested compactions

The request used to live in its call, so a timeout or a fault discarded the work. It is now a mark on each file in the manifest, which splits, merges and new owners inherit without further code. A request time in the catalog was the alternative; it needs a rule for each of those. A repeated command marks all regions again, because it must cover the deletions since the first.

Three servers on an idle 8-core virtual machine. The first two columns have 3 million rows and three runs each. The others have 18 million rows, 2,500 reads and 800 writes a second, and one run each.

| Version | No reads, s | Three gets a second, s | Under load, s | Get p99 of its seconds, ms; calm |
| --- | --- | --- | --- | --- |
| 0.3.0 | 0.8–0.9 | 4.5–7.4 | over 26 | 0.5–3.8; 0.9–1.9 |
| One budget | 0.6–0.7 | 1.8–2.4 | 13.1 | 2.1–6.1; 0.6–1.0 |
| And eight processors instead of two (kept) | 0.8–0.9 | 2.0 | 4.6 | 2.4–3.1; 0.3–0.4 |

Beside three gets a second it is still 2.5 times slower than without. The rate's rise from 64 MiB/s is a part of so short a run; the rest was not traced.

## Beside the main job

The target is at most twice the calm read p99. Four servers with four cores each served the operations of `kobalt-tenth.json` at 5,500 a second each, through `regiondb bench --cluster`. The generators and the bulk commands had other cores of an otherwise idle virtual machine with 32 AMD EPYC cores and one disk. These are the get p99s of single seconds, in milliseconds, over three runs of 41e3deeb:

| Beside | Get p99 | Target |
| --- | --- | --- |
| Nothing | 0.55 to 0.9, and 1.3 and 1.8 once each | |
| A grouped aggregate of 10 million rows, repeated | 1.0 to 1.3 | Met |
| An export, repeated | 0.6 to 0.8 | Met |
| The repair of a wiped server with 140 MB, with its start and the return of its regions | 0.6 to 2.5 | **Missed** |
| The uploads of `import --bulk`, 10 million rows in about 4 s | 1.0 to 4.6 | **Missed** |
| The same at fefa9752, with the limit below | 1.0 to 3.7 | **Missed** |

The budget bounds a mean rate, so several uploads woke at one timer tick and occupied every processor. Beside reads, their steps now share a quarter of the processors (07cfb186). One server on three cores of a busy Intel machine took all reads and twelve regions of an import of 5 million rows, in three alternating runs. The calm p99 was 0.3 ms.

| | Worst seconds of the uploads, ms | Import, s |
| --- | --- | --- |
| Without the limit | 0.88, 0.85, 0.64; 1.18, 0.84, 0.45; 0.83, 0.65, 0.62 | 6.9; 8.2; 7.1 |
| With it | 0.60, 0.49, 0.35; 0.35, 0.33, 0.33; 0.93, 0.36, 0.34 | 9.8; 8.1; 7.5 |

So the first machine has another cause, which is not traced. On the second, an import caused at most two collections.

On the second machine, a repair of about 600 MB from one source had a p99 of at most 0.53 ms after the second of the crash, against 0.3 ms, in a quiet run. Each copied byte was garbage on that source: 610 MB in 7 s, and two collections a second. With pooled chunks (e7098fe6) it had no collection in 7 s; that run's worst second had 1.3 ms, and the others at most 0.44.
