# Client calls that the workloads do not stress

**Decision.** A batch sends the mutations of one row together, and the server applies each only after its predecessor, with [one more rule for unknown outcomes](batch-order.md). A range deletion visits up to 64 regions at once, a multi-get reads 32 uncached rows at once, and a batch takes a region's mutex once per 32 rows.

## Problem

The workload files time single-row requests and long scans. Hot rows, bursts, batches, multi-gets, large rows, projections and range deletion had no end-to-end figure.

`go test ./internal/integration -run '^$' -bench . -benchtime 250ms` times them through the Go client on three server processes, and checks the replies. The figures are medians and ranges of three alternating runs on a 32-vCPU AMD EPYC machine with no other user. The changes between the two commits concern different rows of the table, so each gain is that of one change.

| Case | c854d80 | 3f7e419 |
| --- | --- | --- |
| **1,000 increments of one row in a batch**, p50 ms | 900 (728–1,025) | 13.6 (12.9–14.6) |
| **Delete a range of 1,000 regions**, p50 ms | 721 (709–808) | 52 (51–56) |
| **Multi-get of 100 uncached rows**, p50 ms | 6.9 (5.4–7.6) | 2.8 (2.4–3.6) |
| **The same of 1,000** | 52 (51–71) | 21 (21–24) |
| **Keys of 20,000 rows**, p50 ms | 5.2 (4.3–6.3) | 2.8 (2.6–2.8) |
| **Import of 2 million sorted rows into one region**, 1,000 rows/s | 312 (281–334) | 362 (333–380) |
| **8 callers' batches to one region**, eight columns, 1,000 rows/s | 237 (209–238) | 259 (249–264) |
| The same to eight regions | 401 (317–427) | 403 (368–426) |
| One batch of 1,000 rows, p50 ms | 9.2 (8.9–10.3) | 9.5 (9.1–10.4) |
| One row, 256 callers: gets, 1,000/s | 163 (149–214) | 176 (158–180) |
| The same: puts | 51 (47–58) | 53 (53–53) |
| The same: increments | 41 (30–52) | 42 (37–43) |
| Burst of 20,000 gets from one goroutine, ms | 495 (461–532) | 526 (491–530) |
| The same of puts | 505 (500–549) | 519 (516–541) |
| Multi-get of 100 cached rows, p50 ms | 0.60 (0.57–0.74) | 0.60 (0.54–0.62) |
| Reverse scan of 10 rows, p50 µs | 131 (119–148) | 139 (136–157) |
| The same of 100 | 198 (177–237) | 204 (197–239) |
| 20,000 rows, all eight columns, p50 ms | 3.9 (3.4–4.5) | 4.3 (4.1–4.3) |
| The same, one column | 4.3 (3.6–5.1) | 4.6 (4.3–4.6) |

## A repeated row in a batch

The client held a write back until the earlier write of its row was acknowledged, so each repeat cost a round trip and a log sync.

| Option | Verdict |
| --- | --- |
| The client concatenates the row's mutations | Not built. They would share one timestamp, so versions would be lost, and they could not fail separately. |
| Send them together and rely on the frame's order | Wrong. A region refuses writes at random under memory pressure, and the retry of a refused write would follow its successor. With the check below removed, `TestRepeatedRowKeepsOrderWhenWritesAreRefused` fails. |
| **The server applies an entry only if its predecessor is in the log** | Chosen. |

The predecessor must be in the log of the same open region, because a region that was opened again may have lost it. A write that waits for a file read can still be refused, so its successor waits for its outcome. A skipped entry is sent again. The rule has a method of its own, so that an older server refuses it instead of reordering writes.

## Deleting a range

The client divides the range at up to 63 cached region boundaries and deletes the parts concurrently. A stale boundary would turn one region's atomic delete into two writes, so the owner first confirms each boundary with a one-key scan. The first region goes alone, so that a refusal such as a missing right still means that nothing was deleted.

## Uncached multi-gets

A server read the rows of a request one after another. From the first row that would block, it now reads 32 at a time. Warming the cache concurrently and then reading in turn was rejected: it reads each row twice.

While bounding this I found that nothing bounded file reads. Each blocks a thread, the request queue admits 16,384 gets, and the runtime ends a process at 10,000 threads. That crash was not reproduced. Reads now take one of 128 slots.

## Batches to one region

[The earlier profile](write-path.md) showed the region's mutex held for a third of the time, which suggested that it was not the limit. That was wrong. An execution trace of an import showed 3.3 s of waiting for it per second, and 0.8 s in which a woken waiter had no processor yet: the mutex is free while it is handed over. A batch now takes it once for up to 32 consecutive rows of a region.

The gain is 16%. In a second trace the log's callback still waited 0.44 s per second, since it takes the mutex for each record. A separate mutex for the pending replies would have to be held from the log append to the end of the insertion, which is nearly the whole critical section, so it was not built.

## Left as it is

- A burst from one goroutine sends one system call per request, about 25 µs each on this machine. `MultiGet` and `MutateBatch` are 3 to 6 times as fast.
- A projection saves bytes but no time: the server decodes each row instead of copying blocks.
- One row of 100,000 cells, in one run on a busy machine: all cells take 65 to 116 ms. From a file, ten columns or the newest version take 0.1 ms, but ten old versions by time range take 5 ms, because fragments have no timestamp bounds. From the memtable those took 3.6, 1.2 and 3.8 ms, before 0a4e905 made it skip columns.

[The release check](promise-check.md#the-release-check) later changed two of these paths: a batch's backoff follows its first unfinished entry, and a multi-get reads wide rows in turn.
