# Reads over a backlog of files

**Decision.** A scan merges the files on every read, and that merge is fast: it orders undecoded entries in a tournament tree, and copies a row that equals its newest entry. Nothing is built or kept for a backlog, so the result holds at any region size and just after a move or failover.

## Problem

Release 0.2.0 ran a compaction into memory for a region of 12 files or more. A scanned row then cost 33 ns instead of 434, and a get 0.95 µs instead of 2.6, but only if the whole region fit in 12% of the memory. The benchmark's regions had 8 MB, and real ones have 500. When few files fit, the region still qualified, so the job repeated without end, and a row cost 570 ns or more.

The goal was 150 ns a row on the dense backlog, with memory for at most a tenth of the region.

| Backlog of 32 in `peers/pebble` | Stored; decoded | Entries per returned row |
| --- | --- | --- |
| Dense: each file changes 3.5% of the rows | 4.4 MiB; about 17 | 2.8 |
| Sparse, like `backlog-deep.json`: 0.35% | 25 MiB; about 110 | 1.2 |

## Three designs

Nanoseconds per row, as the fastest of at least 300 scans of 20,000 rows on an overloaded shared machine. The medians were up to several times higher. The small cache holds a tenth of the decoded blocks.

| Design | Dense | Sparse | Dense, small cache | Sparse, small cache | Memory, dense; sparse |
| --- | --- | --- | --- | --- | --- |
| The earlier merge | 309 | 75 | 562 | 129 | none |
| Young files compacted in memory, over the new merge (bba09dd, removed in 38ce633) | 99 | 50 | does not fit | does not fit | a budget of 9.5; 12 MiB |
| A stored order, read alone (9aa3283, removed in d89a00b) | 53 | 36 | 294 | 79 | 0.23; 0.67 MiB |
| The same as one source of the merge | 144 | not run | not run | not run | the same |
| The new merge, at 2331c00 | 167 | not run | 387 | 110 | none |
| Control without a backlog | 19 | 18 | 58 | 46 | |

**Young files only.** On the dense backlog they are over half of the region. On the sparse one they take a tenth of it to save 25 ns.

**A stored order**, after REMIX (FAST 2021), lists each run of live rows as a file, a count of entries to skip and a count to copy. It is the only design that meets the goal. Its first figures are a lower bound, since that scan ignores memtables, selections and expiry. It lost for three reasons:

- Building it reads every block of the region: 0.3 s per million rows, again after each flush, move or failover unless it is stored. A backlog exists because background work is behind, and that time is better spent on the compaction.
- Without the region in memory, decoding blocks dominates, and it saves about a quarter.
- The prototype had 260 lines without reverse scans, range tombstones, partial updates or a schedule.

**The faster merge** was kept. Flushes and compactions use it too.

## The steps of the faster merge

Dense backlog, all blocks cached, on a dedicated 32-vCPU AMD EPYC: the medians of three alternating runs.

| Step | ns per row |
| --- | --- |
| 0.2.0 (e5c712c), without its compaction in memory | 348, 370, 389 |
| Cursors read blocks in place; a tree of 128-bit keys with conditional moves; hidden entries are not decoded (fe5d751) | 204, 219, 232 |
| A cursor keeps 32-byte headers of its next entries, and the tree has no padding leaves | 186, 190, 194 |
| Look for a run after five wins instead of three (7be8c79) | **167, 169, 174** |

**The goal is missed**, by about an eighth with all blocks cached. If the tenth also bounds the block cache, no design comes near it, because a row needs 2.8 entries decoded. The profile is flat: a fifth waits for blocks from main memory and for their cache lookups, a fifth is the tree, and an eighth reads headers.

These gained nothing measurable on the shared machine:

- Abbreviating a block's keys in one pass, without the other header fields (2331c00).
- One loop over rows without calls, and the tree's loop inlined into it.
- Selecting the two words of a key independently (3fb715f, kept as the simpler code).

These lost: dropping the touch of a block's cache lines (by a third), or touching every second one (by a quarter). With the cursor's index as a third word, the compiler spilled registers. It also emits branches instead of conditional moves if a function returns one of two structs.

What it costs elsewhere:

- A small region that 0.2.0 held in memory now scans at 170 ns a row instead of 33 until it is compacted, and its gets read up to two blocks.
- The special path for one file of row tombstones is gone. A scan of 31 files with every other row deleted went from 99 to 141 ns (fastest scans, shared machine).
- Keys that differ over more than 14 bytes within a page need byte comparisons at ties. That path is tested and was not timed.

## A second attempt

With the small cache, a row needs 2.8 entries read, checked, decompressed and restored. That was three fifths of the profile, so even a merge at no cost would miss 150 ns. Only a format that skips hidden entries before decoding could meet it.

| ns per row, three alternating runs on an idle machine | d620c62 | 4727453 |
| --- | --- | --- |
| A tenth of the blocks cached | 632, 654, 505 | 555, 488, 453 |
| All cached | 181, 175, 162 | 181, 180, 191 |

The second has a counting sort in the decoder (af0d238), where the comparison sort had taken 9% of the profile, and starts a goroutine per group of files, not per file. The ranges overlap, so no gain is shown.

I also guessed that mispredicted branches dominate the cached merge. A loop that computed "starts a row", "deletes it" and "is hidden" as bits passed the merge's tests, but its fastest scans took 140 to 178 ns against 125 to 143 on the shared machine. It was not committed.

## After moves and a failover

`backlog-deep.json` for 35 s after 8 s of warm-up, on an idle machine. The busiest server is killed at 0 s, and the busiest region moves three times from 4 s on.

| | 4727453 | Its control | 1d10fd7 | Its control |
| --- | --- | --- | --- | --- |
| Longest read of the kill; the moves, ms | 26; **380** | 21; 18 | 22; 23 | 31; 10 |
| p99 of get; newest reading; status | 2.94; 2.38; 2.27 | 1.66; 1.35; 1.36 | 2.45; 1.97; 1.94 | 2.04; 1.62; 1.66 |
| Read p99.9 | 81 | 3.8 | 6.0 | 4.4 |
| Scan p50; p99 | 18.8; 61 | 10.4; 18 | 18.4; 39 | 11.8; 31 |

The first run found a defect. A file whose list of replicas changed was opened again. So after a repair or before a move, the owner lost its indexes, and a standby read the request ids of 32 files again while its promotion waited. Such a file now stays open, and a new feed no longer replaces the standby that a move has warmed (72adef4).

The second pair meets both ratios and misses the p99.9. The two controls differ too much for one pair to settle the ratios.

## Backlogs on disk

A page of 2,500 rows uses about nine entries of each sparse file, and has new iterators. So an uncached page waited for 32 reads in sequence, and the next page read the same blocks again, since a full cache admits a scan's block only at its second miss. Now:

- A long scan that needs eight sources opens all the others too, 16 at a time (443d1d6).
- An iterator that has entered at most two blocks caches four from its read-ahead when it closes (19fdb86).

Tests count the reads and the simulated time of both. Neither was timed by itself on a disk.

Parts of `backlog-deep.json`, with its region size, a backlog in every region, two moves and a kill, on 12 cores of the shared machine. Every reply was right.

| Run | Get p50; p99, ms | Scan p50; p99, ms | Server cores | Generator lag p99, ms |
| --- | --- | --- | --- | --- |
| 6 regions, backlog | 0.79; 12 | 28; 115 | 4.2 | 3.1 |
| 6 regions, control | 1.05; 15 | 23; 84 | 4.1 | 5.0 |
| 6 regions, control again | 0.41; 5.4 | 14; 30 | 3.8 | 1.6 |
| 4 regions, a third of the single-row load, backlog | 0.47; 15 | 17; 50 | 2.1 | 12 |
| Its control, partly at the same time | 0.47; 5.0 | 13; 25 | 2.0 | 2.7 |

Two runs of one control differ by a factor of three, so these runs do not show the goals for the p99: 1.25 times the control's for single rows, twice for scans, and a p99.9 under 5 ms.

## The long tail of backlog runs

With about 50 files and three times the load of `backlog.json`, 0.2.0 had a calm read p99.9 of 64 to 203 ms. The guesses were the allocations of the compaction in memory, and opening 50 files and their request ids after a move.

One run of 0.2.0 on the dedicated machine reproduced it, with 131 ms: 18 servers, 51 files, 90,000 operations a second from four generators, 12 moves and a kill. Each process logged its pauses, and the servers timed those steps.

- Opening a region took at most 44 ms, and no read waited over 50 ms during the moves. No server paused for more than 35 ms.
- Three isolated seconds made the tail, with maxima of 119, 243 and 152 ms. A generator logged a pause in two of them, of 37 and 158 ms.
- The p99 of those seconds was two thirds of the maximum. That fits a stall of a quarter of the traffic, which is one generator. One server has too little traffic for it.

So the evidence points to pauses of the load generator on a saturated machine, and not to the engine. Why it paused was not isolated. The host withheld 3 of the 32 vCPUs on average, and on the shared machine one of its garbage collections took 200 ms. The same workload at 7be8c79, with a later generator, had no such second in one run: p99.9 was 15 ms, with a generator lag p99 of 5.7 ms.
