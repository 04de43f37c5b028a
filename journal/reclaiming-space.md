# Reclaiming deleted and expired data

**Decision.** One age rule. A region is rewritten when eight times its deleted bytes, plus 200 bytes for each second since its oldest deletion, reach its size. A file is rewritten when a cell has been expired for half of its TTL. Both wait a week at most. Regions that lost their rows merge.

## The age rule

Release 0.3.0 had three purge tiers with two token buckets, a fourth threshold in the policy, and a sampler of expiries; the sections from [Problem](#problem) on describe them. None bounded erasure: amid scattered deletions a row stayed until 1/128 of its region was deleted, and a log record until later writes replaced it.

| Option | Assessment, by arithmetic |
| --- | --- |
| A week, and nothing else | A bulk deletion would free no space. |
| Share × age reaches a constant | For a sixteenth to go within minutes, the main job would rewrite everything about daily. |
| A fourth power of the share | Fits both ends, but nobody could predict it, and a tiny table would wait a week. |
| Credit for deleted bytes and for age (chosen) | The cost is at most 8 times the deleted bytes, plus 200 bytes a second for each region with deletions, or its size a week if that is more. |

The price: 2% of a region of 100 MB now waits five days, where it waited 80 s after the deletions ended. A file that spans months of a TTL is rewritten weekly, not at each third. In `TestContinuousDeletionsAndExpiryCauseFewRewrites` the compactions write 0.8 times the file, against 2.9 with sampling.

The age is stored with each file, so a move or a restart does not reset it. The log flushes records after an hour, and the journal recycles no file that is older than an hour.

### Many small regions

The rule bounded the bytes of purges, but not their number. An hour of `kobalt-tenth.json` at 990 operations a second made 2,322 flushes and 2,003 compactions, where 0.3.0 made 103 and 79. Its 800 regions are so small that 200 bytes a second paid for each within about 20 minutes of a deletion. I had suspected the hourly flush, but half an hour showed the same.

An age now earns credit only beyond a minute for each other region of the server (0edbda6). So age causes at most one purge a minute on a server, and a lone small table is purged as soon as before. Counting a purge's true fixed cost, 13 MB in the compaction policy's terms, would have made that table wait 18 hours. In `TestDeletionsInManySmallRegionsCauseOnePurgeAMinute`, 20 regions had 532 purges in an hour, and now have at most 60. [The memory table](block-cache.md#two-copies-of-each-block) has the runs with processes.

## Finishing an erasure

`purge-deleted` marks the regions of the range, and the other children of their splits, for compaction. Every server then retires its journal files; after that, every owner flushes its log; and each server waits until those files and its obsolete copies are gone. Both steps only bring the hourly expiry forward. In the other order, a file could receive a record that nobody flushes.

Copying the live records out of an old journal file would spare the flush of every table. But an extent can begin with truncated records, so the copy would carry the deleted value along. A log repair that runs during the command can still do that; its copy expires within hours.

On four local servers the command took 1.2 s for a tiny table. A deleted name was in six files before, in the snapshot's three after, and in none once that was dropped.

## Problem

After `delete-range --all` an idle table kept every file: the tombstone is one small log record, and nothing flushed it. Expiry was predicted from a file's lowest and highest timestamp, so one cell far in the future postponed it for good. No rule merged regions.

## Options

The first three were rejected by arithmetic, not by a run.

| Option | Result |
| --- | --- |
| Rewrite any file that has held obsolete data for some minutes | The main job deletes a row of each region every 16 s, so every 500 MB region is rewritten continuously. So is every table with a TTL. |
| Rewrite when share × age reaches 15 s | A file that spans a year of a TTL is rewritten every 8.5 hours, to free a thousandth. |
| Rewrite after a fixed 2 minutes without a deletion | A region with a deletion every 30 s has such a pause every half hour. |
| The pause grows with the region: 30 s plus 1 s per 2 MiB (kept, but [not enough](#scattered-deletions)) | 4.5 minutes at 500 MB of files. A token bucket bounds the cost when many regions pause together, as after a nightly job. |

Range tombstones are measured against the files' indexes before a flush is spent on them. Otherwise a workload of small range deletions would flush every region every few seconds.

## Scattered deletions

A soak showed each of 800 small regions being rewritten every two minutes. I had judged the pause by a region's mean interval between deletions, but random deletions leave long pauses too. And a 500 MB region is stored in 105 MB, so its pause is only 80 s. By arithmetic, the main job would have used the whole bucket of 2 MiB/s for ever: 60 times the bytes that a server flushes.

| Option | Assessment |
| --- | --- |
| A lower rate alone | Not built. The stream takes all tokens, and a bulk deletion then waits. |
| A pause that doubles after each needless rewrite | Not built. Each move or failover would learn it again. |
| The pause of the whole table on the server, unless 1/128 of the region is hidden (5bfb196, chosen) | The main job has eight deletions a second per server, so it never pauses. |

| | Before | After |
| --- | --- | --- |
| `kobalt-tenth.json` at a fifth of its rate for 200 s, one run each: flushes | 1,282 | 15 |
| Compactions; their MB | 1,272; 381 | 4; 1.2 |
| Compactions during the 50 deletions of `TestScatteredDeletionsArePurgedOnlyWhenTheyEnd` | 50 | 0 |

A server now rewrites at most 128 times the deleted bytes, plus 4 GiB a day for tables whose deletions are rare enough to pause. The main job deletes one row per 144 that it appends, which adds at most 0.9 to a write amplification of 5.2.

The price: amid continuous deletions, a deleted row stays on disk until its region has 1/128 of them or a compaction reaches it. For the main job that is about a week. Removing such rows within minutes would mean rewriting all 4 TB that often.

## Expiry

The writer of a file samples up to 1,024 of its bytes, and records when each expires by its family, timestamp and version. The file is rewritten when a third has expired, or earlier at the start of a long interval without expiries.

"Long" must be relative: readings arrive in batches, so every quarter of an hour begins such an interval. The first version required a quarter of the time until a third has expired. In `TestContinuousDeletionsAndExpiryCauseFewRewrites`, a file of 30 batches under continuous deletions, that made 19 compactions that wrote 6.0 times the file. With half, 12 compactions write 2.9 times. Thirds alone cost 2 times by arithmetic.

A share below a third still waits if further cells of its file expire soon after it.

## Empty regions

A compaction keeps request ids for 75 s, so an emptied region still has a file. Its reference says that it has only ids. The balancer ignores it, and the owner drops it when the ids expire.

An age cannot tell an emptied region from one that was split off for next month's keys. The manifest instead records whether the region has held a row. A split clears that, because a split beyond the last row gives both halves the same files. The next compaction looks for a row within the new bounds, expired or not.

The first version sent the merge as soon as the empty region's move had committed. It raced with the opening, and a test failed when it lost.

On four local servers, 60 s after `delete-range --all`, a table's files had gone from 455,134 bytes to 553. Four regions with a TTL of 10 s had become two.
