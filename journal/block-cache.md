# Block cache: segments that the collector frees

**Decision.** Blocks are appended to 256 KiB heap segments, which the garbage collector frees after their last reader. A hit takes no lock and pins nothing. Scans have a queue of their own, and a full cache admits their blocks only at the second miss. Data blocks are cached [as stored](#blocks-as-stored), and the most used ones also decoded.

## Problem

A cache of 12 GiB has three million blocks. One heap object each would make every garbage collection mark them all.
Hits must take no lock, and scans must not evict the blocks of gets.

## Options

| Option | Verdict |
| --- | --- |
| A map of blocks under sharded locks | A pointer per block, and a lock on each hit. Not built |
| Off-heap memory with reference counts | Two atomic writes per hit, and a missed release or an early one is a leak or a wrong answer. Not built |
| Append blocks to 256 KiB heap segments, found through a table of 64-bit slots | Chosen |

An evicted segment is never reused; the collector frees it after its last reader. So a read pins nothing, and the merge
can keep slices of blocks without copying. The cost is garbage at the rate of misses, which the process's memory limit
bounds.

Scans fill a queue of their own, which may take free memory but only a tenth of a full cache. Blocks that gets have used
since they were written move to the end of the main queue when their segment is evicted. In the tests, a scan of ten
times the capacity leaves over 99% of the blocks of gets in place.

## Huge pages did not help enough

The profile of a cached get is cache misses, and TLB misses were the suspect. Backing the segments and the table with
transparent huge pages gave, as the fastest of 41 rounds on a shared machine, 1,569 ns against 1,730 for a get on one
file, 2,234 against 2,962 on 31 files, and 19 ns a row against 20 for a scan. The medians of an earlier run showed no
gain on 31 files. At best that is 0.7 µs of the 20 µs that a get costs a server, and a huge-page fault can wait for
memory compaction while the shard is locked. It was an uncommitted five-line experiment and was dropped.

## Admitting the blocks of scans

Each block that enters a full cache turns as many bytes into garbage. A cold scan paid for a segment's allocation, its page faults, a copy and the collection, for blocks that nobody read again.

A full cache now admits a scan's block only at its second miss, which a direct-mapped table of tags remembers (0.05% of the capacity). Until then the iterator decodes it into a pooled buffer that it returns when it closes. Admitting a random eighth would need no table, but a range with a few blocks missing costs the same reads as a cold one, so it was not built. [The effect on gets](larger-than-memory.md#why-scans-delayed-cached-gets) is recorded there.

## Blocks as stored

A stored block of readings is 4.8 times smaller than its payload, and takes 1.5 µs to decode against 57 µs or more to read. An aged server's 7.5 GB of rows do not fit its cache decoded, but do as stored.

| Option | Verdict |
| --- | --- |
| Stored blocks only | Not built. Cached scans and aggregates would pay for decoding every time, which is several times their cost per row. |
| Two caches with a fixed division | Not built. Data that fits decoded would lose most of the memory. |
| **One cache with a third queue, for decoded copies** (ad0ab52) | Chosen. The copies may take free memory, are evicted first, and keep an eighth of a full cache. One is [admitted at its second miss](#two-copies-of-each-block). |

A get that finds only the stored block decodes it into a buffer of its request. The table has twice the slots, since entries are smaller.

On a quarter of `kobalt-deep.json` (15 s after 20 s of warm-up, one run each on a shared machine), the servers read 123 MiB from disk instead of 131. **That is no gain:** the cache starts empty, and in so short a run nearly every miss is a block's first read.

## Preloading

With `--bypass-page-cache`, every flush turned the newest rows into disk reads, and every takeover all rows of its regions. The page cache hides both by default. So a server that bypasses it now reads each file that a region or standby opens into the cache, as background work, while all its open files fit (0622dd5). Pinning such files in their readers would save the table lookups, but needs a second policy for giving the memory back, and was not built.

## Two copies of each block

In three runs of an hour, a server's peak memory was 36 to 50% above that of 0.3.0. Heap profiles after nine minutes showed no leak: the whole difference was the cache, with 104 MiB of segments against 84 and a table of 21 MiB against 11. While it had free memory it kept every block both as stored and decoded. The collector's headroom doubles each such byte, and [needless purges](reclaiming-space.md#many-small-regions) gave the same rows new blocks. The blocks of a deleted file stay until they are evicted, as in 0.3.0.

A decoded copy is now admitted only when the cache has supplied its stored block twice (662041a). The first use of a page of memory costs more than a decoding, so a block that is read once or twice should not have one. In three runs of [long scans](scan-cost.md#the-longest-scans), that alone lowered the peak from 318–329 MiB to 240–260.

Half of `kobalt-tenth.json` on three servers, at 495 operations a second for 30 minutes; one run each on a shared machine:

| | 0.3.0 | ce58265 | 629f4cb, with both changes and huge pages |
| --- | --- | --- | --- |
| Flushes; compactions | 10; 2 | 250; 206 | 10; 2 |
| Peak memory of a server, MiB | 414 | 517 | 402 |

The runs of an hour were not repeated. After an hour, each region that has unflushed records is flushed once, so that [the log forgets them](reclaiming-space.md#the-age-rule).
