# Memtable: folded versions, a skiplist and a hash index

**Decision.** A memtable is a skiplist ([now a tree](request-cpu.md#the-tree)) with a hash index for gets, and reads take no lock. A write folds a row's small older versions into its own, [up to 2 MiB](large-records.md#what-delayed-other-tables).

## Problem

A read must take no lock and must not see a pending write. A status row is overwritten all day, two columns at a time,
and must not get slower to read. A server has 133 memtables, most of them small.

## Versions

One skiplist entry per write makes a get of a hot row merge every write since the last flush. Copying the whole row on
each write makes filling a wide row quadratic. So a write folds in the older versions that are at most 512 bytes or at
most twice its own size. A small row is then one version, and a row of 50,000 columns, written one by one, at most 12.
A get of a row written 100,000 times took 0.26-0.31 µs, and of a row written once 0.33-0.36 µs.

Memory comes in chunks that start at 512 bytes and grow with the memtable. An empty memtable has none.

## Lookups

`go test ./internal/region -run '^$' -bench . -cpu 2`, rows of eight 8-byte columns. These are local timings on a shared,
heavily loaded machine, in µs, as the range of three runs made side by side.

| Step | Get from a file | Get from the memtable | Write, sorted | Write, random meters |
| --- | --- | --- | --- | --- |
| Skiplist, keys and versions in one arena | 1.7-2.0 | 1.0-1.4 | 1.4-1.9 | 3.7-4.9 |
| Keys in an arena of their own | 1.1-1.7 | 0.7-1.3 | 1.4-2.2 | 3.7-4.4 |
| Plus a hash index | 0.8-1.1 | 0.6-0.7 | 1.7-2.4 | 4.3-4.6 |

The gain of the second arena is within the noise. The hash index saves about 0.7 µs on every get, because most gets
only need to learn that the memtable lacks the row. It costs about 0.5 µs and 12 to 24 bytes on each new row. The main
load has three reads per write, so it stays.

A sorted write misses its goal of 1 µs. It allocates nothing. In a profile before the hash index, a third of its time
went into building the delta, which sorts the operations even when they are already in order, and a ninth each into
validation and the memtable.
