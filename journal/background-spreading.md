# Spreading flushes, compactions and splits

**Decision.** Flushes are scheduled backwards from the log's cap at a fixed distance. Each region has its own tier factor and split size, derived from its id. While a server has reads, compactions run only as fast as their debt requires. Jobs charge their memory to the block cache.

## Problem

Uniform writes start all 133 memtables of a server at the same log position, so they reached the cap together. Equal flushes then made equal tiers, and equal growth made simultaneous splits.

## Flushes

A fixed phase per region would add a flush per cycle to every region that also flushes by size, and would flush a lone region early. Instead each flush gets the latest position that meets the cap and precedes the next by 0.75 × cap / regions. Only the first cycle is early, so a region pays at most one small file. With the whole cap, a new server would flush after its first 2 MiB.

The cost is that the retained log stays near its cap, where it used to fall to zero once per cycle.

## Compactions

`TestRegionsOfEqualAgeCompactInDifferentCycles` grows 133 regions to 500 MiB by 1,000 flushes each. It runs the policy on sizes, without data.

| Tier factor | Write amplification | Files: mean, most | Compacted in the busiest cycle |
| --- | --- | --- | --- |
| 3 | 5.26 | 6.44, 13 | 64,638 MiB |
| 3 to 3.25 | 5.39 | 6.20, 12 | 2,528 MiB |
| 3 to 3.5 (chosen) | 5.18 | 6.25, 12 | 1,887 MiB |
| 3 to 4 | 5.00 | 6.53, 14 | 1,407 MiB |

The differences compound from tier to tier, so a small range is enough.

## One large compaction

The load is half of `kobalt-deep.json` on three servers of 384 MiB, each with one region of 5 million rows (500 MB, stored as 105 MB). All three are compacted at once.

By reading the code, three steps escaped the pacer: rows that a compaction drops, the filter of 5 million keys, and the growth of their 40 MB of hashes. With those fixed, one local run still took the get p99 from 1.5-2.5 ms to 4.1-7.1 ms, for 8 s. A compaction allocates every input block and several copies of every chunk, and a garbage collection occupies both of a server's processors for milliseconds. Hence the lower rate, and reused buffers for chunks and encoded requests.

The compaction now takes 67 s. The goal is no second above three times the calm p99. Two local runs gave ratios of 4.0 and 3.6, while the host withheld 78 and 131 processor seconds. In the second, calm seconds ranged from 2.0 to 9.2 ms and those of the compaction from 1.3 to 9.9 ms.

## A full cycle

Traces, allocation profiles and a reader beside a writer, all on the shared machine, found four more costs. Their gains were not timed separately.

| Cost | Change |
| --- | --- |
| Input blocks were 55% of a compacting server's allocations. It collected every 2.4 s, and otherwise every 4 to 7 | They are decoded into seven buffers in turn (c840cf0) |
| Unlinking 100 MB on ext4 with `discard` stalled reads for 7 to 20 ms | Blocks are freed 1 MiB at a time (6672634) |
| Beside 15 MB/s in synced 1 MiB writes, a second's longest read took 2.8 to 8.0 ms; with 256 KiB, 3.0 to 6.9 | A slow writer sends about 256 KiB at a time (4f397fd). The ranges overlap |
| Requested flushes, and those before a move, were not paced | They are (95e4fd9) |

The reuse first took its index from a counter with another purpose. A change of that counter (cf656fe) made compactions overwrite a block in use and lose rows, until 1d10fd7. `TestCompactionReusesItsInputBuffers` detects it.

The runs below send the whole load of `kobalt-deep.json` for 110 s to 12 regions of 500 MB, on six servers of 256 MiB and an otherwise idle 32-vCPU machine. At 15 s, `region compact` starts one region on each server, which takes 63 to 72 s. The servers flush the other regions themselves, and delete the replaced files. Calm is the median of the first 15 s.

| Commit | Steal time, CPU-seconds | Read p99; p99.9, ms | Get p99 of a calm second; the worst, ms | Ratio |
| --- | --- | --- | --- | --- |
| d620c62, before | 1.2 | 1.18; 4.0 | 0.95; 3.0 | 3.1 |
| 1d10fd7 | 0.9 | 1.05; 3.3 | 0.92; 3.1 | 3.4 |
| 1d10fd7 | 8.9 | 1.84; 5.1 | 1.61; 4.1 | 2.5 |
| 4727453 | 81 | 2.21; 4.5 | 1.21; 5.1 | 4.2 |

**The goal is missed**, in the quietest run by one second of 110 whose cause was not traced. In the two quiet runs, a usual second of the compactions had a p99 of about 1.4 ms before and 1.1 after. The builds differ in other changes too. The ratio of 2.5 is low only because the first 15 s were disturbed.

## Memory

The cache used to give up 12 times the largest recent log record. That missed compactions of old rows and the hashes of large files, and bounded nothing. A job now charges its hashes as they grow and each large cell before it copies it, and a cell above the jobs' share is written alone. Large blocks bypass the writer's buffer. A compaction no longer holds the memtables of its start.

Four writers of 16 MB values on servers of 128 MiB, one local run each: the owner's peak fell from 355 to 256 MiB, and the 24 puts took 33 s instead of 26. The two builds also differ in changes to the log. The budget is still exceeded: a heap profile shows the value in the frame, the record, the log, two memtables and twice in the flush.
