# The cost of a write in the engine

**Decision.** A write of ordered cells is encoded before the region's mutex is taken, and its skiplist insertion starts from a hint. Contrary to the last section, a batch now [takes the mutex once](client-paths.md#batches-to-one-region) for up to 32 rows.

## Problem

A write took 1.7 to 4.6 µs in the engine, all of it under the region's mutex, which bounds an import into one region.
In a loaded server the skiplist search for a new key was the largest item of the engine, at 4.4% of the CPU.

## Changes

`go test ./internal/region -run '^$' -bench Write -benchtime 400000x`, in µs: the median and range of nine runs, with the
versions taking turns. These are local timings on an overloaded machine.

| Version | Sorted | Random meters | One row |
| --- | --- | --- | --- |
| 2ae91f2 | 2.15 (1.9-2.4) | 6.56 (4.9-7.9) | 2.74 (2.4-2.8) |
| Encode ordered operations without copying cells | 1.80 (1.3-2.0) | 6.01 (3.4-6.7) | 2.17 (1.3-2.6) |
| Plus insertion hints | 1.87 (1.1-2.1) | 5.11 (2.9-5.4) | 2.24 (1.8-2.5) |

A hint is the last node inserted with the same key prefix. The prefix length is voted for by the insertions, so nothing
is specific to meter keys. Only nodes of height one, three quarters of all, can use it: the others need predecessors at
upper levels.

A write that sets ordered cells is now also encoded before the mutex is taken. Its bytes do not depend on the timestamp
if every cell or none has the server's. In a profile of an import that moved 15% of the time under the mutex out of it.

All three together, on a 32-vCPU AMD EPYC machine with no other user. The import is 3 million sorted rows into one region of
three servers, and includes the other changes between the two commits.

| Commit | Sorted, µs | Random meters | One row | Import, rows/s |
| --- | --- | --- | --- | --- |
| 2ae91f2, two runs | 1.63, 2.17 | 3.28, 3.90 | 1.74, 1.78 | 290,000, 230,000 |
| d67b5f0, three runs | 1.24, 1.78, 1.24 | 1.81, 2.51, 1.98 | 1.11, 1.71, 1.29 | 338,000, 251,000, 302,000 |

## What is left

The hash index's cache miss is a quarter of the time under the mutex. Taking the mutex once per batch was not built: the
import's profile showed it held for only a third of the time. In a bulk load of many regions, `Mutate` is 21% of a
server's CPU, flushes and compactions 25%, and system calls 21%.
