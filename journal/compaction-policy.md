# Choosing compactions

**Decision.** Compaction is size-tiered, with further triggers for the cost of reads, for tombstones and for shared files. A region below 128 KiB needs ten files. Each region has [its own tier factor](background-spreading.md), and deleted and expired data have [later rules](reclaiming-space.md). Since release 0.6.0 the triggers apply within [time windows](time-windows.md).

## Problem

Keys are meter plus time, so every flush overlaps every file. Leveled compaction would rewrite the region for each few
flushes. The log's cap makes flushes small, about 2 MiB of log for a region that grows to 500 MB. Filters keep gets
cheap with many files, but scans and deleted rows still pay.

## Choice

Size tiers bound the write amplification, and three more triggers handle what tiers ignore. Only the tier rule was
simulated; the alternatives were set aside by reasoning.

| Trigger | Compacts |
| --- | --- |
| At least 4 adjacent files whose sum is at least 3 times the largest | Those files |
| Reads have paid as much for extra sources and skipped rows as a full compaction costs | The memtable and all files |
| Tombstones hide a quarter of the stored bytes | All files |
| A file is shared with the other half of a split, or a third of it has expired | Up to the newest shared file; that file |

`TestTieringBoundsWriteAmplificationAndFileCount` grows a region by 1,000 equal flushes: each byte is written 5.3 times,
and the region has 6.4 files on average and 13 at most.

The read trigger needs no threshold per workload: it waits until the waste equals the price, which is never worse than
twice the best choice in hindsight. Its cost constants are estimates, not fitted values. The same ratio orders the
regions of a server, so the one whose reads pay most goes first.

Smaller shares of deleted and expired data have [rules of their own](reclaiming-space.md), and each region
[varies the factor of 3](background-spreading.md).

A flush wrote 0.38-0.44 µs per row and a compaction of 8 files 0.45-0.59 µs per row (`BenchmarkFlush`,
`BenchmarkCompaction`; local timings on a shared machine, in-memory files).

## Do the tests notice a broken rule?

Each of these was removed in turn, and at least one test of the package failed each time: the duplicate check, the
duplicate's wait, carrying request ids through a compaction, keeping tombstones in a partial compaction, the group after
a schema change, the flush's wait for the log, the frozen memtable's hold on the log, a split's bounds, and the read point.

The model comparison at first missed the dropped tombstones. Its files are so small that every tier began at the oldest
file. It now also compacts random intervals, and catches that.

## Small regions

[The run on a thousand machines](thousand-servers.md) compacted 20,201 regions of 18 KB. The read trigger was suspected, wrongly: its fixed cost is the price of 130,000 extra sources. The load leaves three files, a failover or a move flushes a fourth, and files below 64 KiB count as equal, so they were a tier. `thousand.json` scaled to 8 servers and 1,080 regions shows it, one local run each:

| Policy | Fault | Flushes | Compactions | Sources per read |
| --- | --- | --- | --- | --- |
| Before | none | 0 | 0 | 1.01 |
| Before | one server of 135 regions killed | 135 | 135 | 1.01 |
| A tier of files below 64 KiB needs ten | the same | 135 | 0 | 1.01 |
| A region below 128 KiB needs ten files | the same | 149 | 0 | 1.01 |

The second rule was chosen. The first also delays the small flushes of a large region, whose scans pay for them, and `verify` relies on exactly those compactions to test tombstones. Under the second a small region compacts once in nine flushes instead of once in three, and the other triggers are unchanged.

Ten minutes of the soak test passed before, and with transposed blocks and the first rule, which delays more: about 100 compactions a minute, 31 files and 1.07 sources per read in both. `backlog.json` holds compaction, and had 0.90 sources per read before and 0.88 after, at 30% of its rate. The run on a thousand machines was not repeated.
