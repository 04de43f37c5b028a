# Compact scan pages

**Decision.** A server transposes a scan page with the codec of stored blocks, and sends that form if it has at most half the size and the caller is not on loopback. After a compact page, the client asks for up to 1 MiB of rows instead of 512 KiB.

## Problem

The median scan of the main job has 3,200 rows, which is one page of 330 KB and under 2 ms in the engine. It took 30 ms on a 4.7 ms round trip. Each scan uses a connection that has carried only gets, so the likely causes were its small TCP window and the tunnel's cost per byte; they were not separated.

## Options

| Option | Result |
| --- | --- |
| **Transposition of 16 KiB sections** | Chosen. A fifth of the bytes in `BenchmarkCompactPage`, for 55 ns a row in the server and 39 in the client (busy shared machine). |
| S2, alone or afterwards | Not built. It [finds few matches in such rows](stored-bytes.md). Text rows therefore travel plain, after one wasted section. |
| Stored blocks as they are | Not built. A page merges several sources, and the cache holds restored blocks. |
| A flag in the Scan request | Impossible: a 0.2.0 server refuses trailing bytes just as it refuses a new method, and the method is clearer. A new client has no fallback for it. |

## Six servers

Four-core virtual machines with TLS and 30 million rows. Each figure is the median of ten calm seconds of one run, in ms; the network's round trip varied from 2.3 to 4.7 ms between runs.

| Load per server | Measure | Plain | Compact |
| --- | --- | --- | --- |
| The main job's | Median scan | 24.1, 20.8, 23.2, 25.7 | 14.6, 12.2, 9.5, 8.4 |
| | p99 | 141, 103, 114, 122 | 66, 62, 55, 41 |
| Five eighths of it | Median scan | 18.6, 27.6, 20.5, 21.2 | 8.6, 10.5, 10.6, 8.3 |
| | p99 | 51, 87, 67, 68 | 29, 34, 24, 26 |

The larger second page was not measured by itself. It cannot affect the median scan.

## Sixty servers

Under the main job's load on 48 million rows, the median scan took 28.7 ms plain (one run) and 12.5 to 14.4 ms compact (five runs). The p99 fell from 214 ms to between 82 and 99.

## The cost on a fast link

`scan-only.json` over loopback, three alternating runs on 11 reserved cores of a shared machine:

| | Median scan, ms | Server cores |
| --- | --- | --- |
| Plain | 2.0, 2.0, 2.4 | 0.65, 0.66, 0.73 |
| Compact | 2.4, 2.5, 2.5 | 0.70, 0.72, 0.71 |

So loopback gets plain pages. A network of 25 Gbit/s probably loses as much, and one of 1 Gbit/s should gain; neither was available.
