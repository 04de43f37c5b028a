# A cold cache after a failover

**Decision.** A server runs on at least eight processors for 2 s from the start of a takeover. The runs below precede [standbys](standbys.md), which now also cache the blocks of sampled keys.

## Problem

A new owner has a region's files, and loads their indexes and filters during the lease wait, but it has none of their blocks. The cost had never been timed. `workloads/cold-failover.json` kills one of four servers under 17,000 uniform gets a second, without the page cache. About 4,300 a second are of moved regions.

## Figures

Three runs at 4fe2645 on a 32-vCPU AMD EPYC machine with no other user. The percentiles are of all gets, a quarter of which are of moved regions.

| Second after the kill | p50, ms | p99, ms |
| --- | --- | --- |
| Before | 0.29–0.34 | 0.73–1.01 |
| First: the outage of 0.98 to 1.04 s | 0.45–0.49 | 909–963 |
| Second, with the outage's end in two runs | 0.38–0.42 | 1.0, 11.8, 8.2 |
| Third | 0.35–0.37 | 0.88–0.93 |

So the steady misses cost little on this disk, where a read takes about 0.2 ms. A slower disk, or a working set that takes minutes to load, was not measured.

The burst is what costs. About 4,000 gets wait for the failover, arrive together and miss. Reads of regions that had not moved had a p99 of 8.4, 13.4 and 8.4 ms. In one local pair that p99 was 8.6 ms, against 0.85 with the files in the page cache.

## Options

Local runs of the same workload with `--warmup 8s --duration 7s`, alternating within a row, on a shared machine. Pairs with a generator lag p99 above 2 ms are left out; their p99 was 2 to 18 ms even before the kill.

| Option | Unaffected read p99, ms; the control's |
| --- | --- |
| Always at least eight processors instead of two | 0.9, 2.0; 4.2, 6.5. It costs idle CPU. |
| **Eight for 2 s from when a server prepares regions** | 1.5, 3.0, 5.2; 7.6, 11.1, 8.3. Chosen. |
| Admit only a few uncached gets at once | Not built: a limit low enough to leave a processor idle would cap the throughput on a slow disk. |
| Load the hot blocks during the lease wait | Not built: only the dead server knew them. [Standbys](standbys.md) now receive a sample of keys. |

The processor count follows the load in samples of 50 ms, so it could not react in time. A failover announces itself most of a lease earlier. A machine with fewer than eight cores gains less.
