# The client's share of a scan

**Decision.** The client decodes rows of short values in one loop, and requests up to 16 small regions at once. A scan's position still advances only by what a server reports.

Figures are from a 32-core virtual machine that ran other work, unless stated otherwise.

## Problem

A 20,000-row scan of `scan-churn.json` took 10.1 to 10.6 ms at the median on an idle machine. A profile showed 3.4 ms in the servers and 7.2 ms in the goroutine that consumes the rows. The two overlap, so larger pages or deeper prefetch could not help.

## Decoding and checking

Three alternating runs each.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Rows of short values from one write are unpacked in a loop without a decoder | `BenchmarkOperation`, 1,000 rows with the round trip, µs | 358, 311, 325 | 340, 262, 275 |
| The checker parses eight digits at once, and skips the gap check between adjacent rows | `BenchmarkCheckScanRow`, ns per row | 130, 132, 76 | 88, 57, 57 |

Leaving the family and qualifier of reused cells in place would save six of ten stores per cell. It was not built, because a caller may reorder the cells that it receives.

## Small regions

A page never crosses a region, so a scan over tiny or empty regions cost one round trip each.

| Option | Result |
| --- | --- |
| A server continues into its next region | Not built: neighboring regions are rarely on one server. |
| **Request up to 16 regions at once, from their cached boundaries** | Chosen. 201 regions take under 25 round trips of virtual time, with no extra request. `regiondb scan --keys-only` over 2,000 regions of 100 rows takes 0.27, 0.34 and 0.27 s instead of 1.33, 1.11 and 1.11 s. |

The scan's position still advances only by what a server reports. A prefetched page counts only if the position reaches exactly the key from which it was requested, so a stale boundary wastes a request and nothing else.
The depth doubles while pages are under 64 KiB, so a scan of large regions holds no more memory than before.

## Printing

`regiondb scan` printed 200,000 rows of eight cells in 3.2, 3.2 and 3.7 s. Appending to the output buffer, and formatting a timestamp once for the cells that share it, gives the same bytes in 1.05, 1.16 and 1.16 s.

## Other allocations

| Change | Result |
| --- | --- |
| The range map's builder emits chunks as it goes | A cold start with 8,000 routes allocates 1.30 MB instead of 1.87 MB, in the same time. Kept. |
| A batch finds repeated rows without a map while its keys ascend | 51 allocations instead of 556 for 500 mutations, but 1.1 to 1.2 ms against 1.1 to 1.5 ms. Not kept. |
