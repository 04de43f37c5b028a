# The catalog's range map

**Decision.** Servers and clients hold routes in immutable chunks of 128 boundaries with packed keys. An update copies only the chunks that it changes, and keeps the newest version of each key.

## Problem

Every server holds up to 130,000 routes and applies each delta. A benchmark process holds hundreds of clients with 8,000 routes each. Lookups must take no lock, and the garbage collector should not have to scan routes.

## Options

| structure | why not |
| --- | --- |
| One sorted array, copied per update | About 8 MB copied per delta at 130,000 routes (estimated). |
| Copy-on-write B-tree of route messages | Several pointers and allocations per route: millions of objects in a benchmark process. Not built. |
| **Immutable chunks of 128 boundaries, with packed keys** | Chosen. |

The map stores the keys at which the value changes, not intervals, so each key is stored once and overlaps cannot exist. An update keeps the newest version for each key. That makes loads, redirects and polls commute, and a merged region erases the entries inside it. Each chunk records its highest version, so "changes since V" skips unchanged chunks and needs no history.

## Figures

Local timings on a shared, loaded 32-core machine.

| measurement | result |
| --- | --- |
| Lookup in 8,000 routes | 175 ns |
| Update of one route in 130,000 | 97 µs, 117 KB; one chunk and the chunk index are copied |
| Memory of a client with 8,000 routes and one connection | 262 KB |
| Garbage of a cold start, client and server together | 4.7 MB at first; 1.9 MB after sending the route count ahead, presizing the slices and encoding a batch once per snapshot. The wall time, about 5 ms, did not change. |

## The first load

A client's first load decoded every route into a slice, sorted it and merged it into an empty map: 1.2 ms for 8,000 routes, which 4,000 cold clients pay within a tenth of a second. It now streams the routes into chunks. `BenchmarkColdStart`, which includes connections and the server, allocates 0.68 MB instead of 1.20, and takes 1.5 to 1.9 ms instead of 1.9 to 2.1 (idle machine, three alternating runs).
