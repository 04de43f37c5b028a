# Gets: filters, complete rows and pinned partitions

**Decision.** A get hashes its key once, probes each file's filter, and stops at the first complete row. Indexes and filters stay in memory, in up to half of the cache. For files above 131,072 keys, [Ribbon filters partitioned by key range](index-memory.md) have replaced the Bloom filters below.

## Problem

A get in Pebble takes 4.7 µs on one file and 19 µs on 31. The cost should follow the files that hold the row. A server
has 330 million rows, so not every index and filter can be assumed to be in memory.

## Design

The key is hashed once. Filters have 16 bits per key, for about 0.13% false positives; at 1%, a quarter of the gets
over 32 files would read a needless block. A large filter is partitioned by hash, so a probe needs no key search. A
block has one hash byte per row, so a get compares one key instead of searching.

A status row is in every file, and filters cannot help it. A flush probes the older files' filters for each row. If
none has it, the row is marked complete for free. If two or more do, the flush merges it with them and marks it
complete. A get stops at a complete row: on 32 files it merges one. Rows above 4 KiB are left alone, and a failed lookup
only turns the optimization off, because a flush that an unreadable old file could block would pin the log.

## Changes

`peers/pebble`, in ns; local timings on a shared machine, the fastest of 41 rounds. A cached get is a chain of about
15 dependent cache misses, so it follows the load of the other tenants: identical binaries gave 1,140 and 1,720.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Probe 16 resident filters in one loop without branches, so that their misses overlap (3fa4561) | absent row, 31 files | 1,001-1,325 | 587-1,140 |
| Hold index and filter partitions in the reader, up to a quarter of the cache (0f6c80c) | 2 columns, 1 file | 3,027-3,168 | 1,817-2,657 |
| The same | whole row, 1 file | 1,686-2,502 | 1,681-2,344 |

Lookups in the block cache were 35% of the profile of a get before the second change, which removes two of the three.
Its gain on whole rows is nevertheless within the noise.

## Not done

A row that was overwritten once is read from two files. Completing it at the flush would save that, but would cost a
random block read per overwrite when the data exceeds memory.
