# Indexes and filters: one partition per key range

**Decision.** In version 3 of the sorted file, a partition holds shortened, prefix-compressed separators for 128 blocks
and a Ribbon filter of their keys. A file of up to 131,072 keys keeps its one Bloom filter (7055b94). A standby
loads no partition of a larger file (51dae79).

## Problem

Version 2 kept 2.94 bytes in memory per meter reading: 2 of Bloom filter, and 36 per block of index. A server of
`kobalt-deep.json` owns 16 regions of 5 million rows and is the standby of 16 more. That is 470 MB, and its cache pins at
most 335 MB. Beyond that, a get can need a filter partition and an index partition from the disk before its block.

Partitioning the filter by hash had three more costs, which I found only in the code:

- A writer kept every key's hash until the end, and the block cache gave up that memory.
- Both children of a split loaded the whole filter.
- Each partition passed through the gets' queue of the cache before it was pinned, so every compaction, ingestion and new
  standby evicted as many bytes of data blocks again.

## Options

| Option | Bytes per row | False positives | Verdict |
| --- | --- | --- | --- |
| No filter on the oldest file | 0 | all | Not built. A get of a row in the memtable would read the disk, and a flush could not mark rows complete. |
| Bloom filter of 9 bits, by calculation | 1.13 | 2% | Not built. For that share of new rows, a get reads the older file too. |
| Ribbon filter, 8 columns | 1.10 | 0.40% | Chosen. The information-theoretic limit for that rate is 1.00. |
| Blocks of 8 KiB, by calculation | index 0.47 | | Not built. It doubles the decoding and the cache space of a miss. |
| Compressed separators and 5-byte handles | index 0.29 | | Chosen. |

The homogeneous Ribbon variant cannot fail to build, so it needs no seed and no retry, and is 100 lines. The binary fuse
filters that Go libraries offer need over 10 bits per key at a partition's 5,000 keys, by their sizing formula; I did not
run one. Spare slots, over 200 filters of each size:

| Keys per spare slot | Bits per key | False positives |
| --- | --- | --- |
| 24, at 2,500 keys | 8.60 | 0.71% |
| 16, at 8,192 keys | 8.62 | 0.59% |
| **12**, at 8,192 keys | 8.75 | 0.41% |
| 10, at 8,192 keys | 8.88 | 0.38% |

A probe now needs a search of the top index, which prevents overlapping the cache misses of 32 files. So small files,
which is what a backlog has, are unchanged. A large file first asks its suffix summary, which excludes a reading newer
than the file without any false positive.

## Results

`go test ./internal/storage/sstable -bench 'LargeFile|File/integers' -v`. Sizes and counts are exact. Times are three
alternating local runs on a heavily loaded machine.

| | Version 2 | Version 3 |
| --- | --- | --- |
| Resident, for 5 million rows of 108 bytes, MB | 14.70 | 6.97 |
| Of that, filters; index, by calculation | 10.0; 4.7 | 5.5; 1.5 |
| In the writer before `Finish`, MB | 50.0 | 7.1 |
| Reads to load them | 1,107 | 57 |
| Stored bytes per row of integers | 25.7 | 24.5 |
| Cached get, µs | 3.8, 3.4, 2.2 | 3.1, 4.7, 3.7 |
| Get of an absent row, ns | 332, 415, 346 | 385, 500, 530 |
| Write, ns per row | 329, 271, 362 | 496, 488, 375 |

The costs are a slower write, of which building the filter is 54 ns a key, about 0.1 µs per probe, and 0.4% false
positives instead of 0.13%. Old files get the smaller index when they are loaded, and the smaller filter when they are
compacted. `TestLargeFileCostsOneReadPerUncachedGet` counts the reads.

## Standbys

With the standbys' copies, a server needed as much as in 0.2.0. But one read of a partition now gives a get both its filter
and its index, and a row newer than the file needs neither. So a standby keeps only a large file's metadata, and the sampled
keys cache their data blocks alone. After a takeover, two regions at a time load the rest.

Heap profiles of a server with 16 regions of `kobalt-deep.json` show 230 MiB of partitions before, with 18 standbys, and
109 MiB after, with 19. Version 2 without standbys needed 224. A region's files of up to 131,072 rows are still loaded
twice, at 2.3 bytes a row; that server had none. In one kill on a shared machine, the longest read took 45 ms.

Each pinned partition was also two heap objects, 64,000 on that server, which every collection marked. They are now pinned
32 at a time. The gain in collection time was not separable from the shared machine's noise.
