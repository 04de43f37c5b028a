# The latency of a write on a slow network

**Decision.** The write path stays as it is: two round trips in sequence, batches every 2 ms without a wait for earlier ones, and all three copies. The target of 9 ms on a 3 ms round trip is **not shown**: on 60 servers the median is 10.7 to 12.9 ms, where an echo takes 3.5 to 4.0 ms.

## Where the time goes

I suspected a third round trip, from a batch that waits for its predecessor. There is none. A temporary build timed each stage on 60 virtual four-core servers under the main job's load. These are the servers' medians in ms, in a run whose median write took 10.7 ms:

| Stage | Median server | 10th to 90th percentile |
| --- | --- | --- |
| The client's round trip, by echoes | 3.8 | |
| A batch's first record waits for its send | 1.6 | 1.5–1.7 |
| One sync | 0.6 | 0.4–1.0 |
| One peer's round trip and sync | 3.8 | 2.7–6.1 |
| The slowest of three copies, in log order | 5.0 | 3.3–8.2 |

So a write costs two round trips and about 3 ms. On six servers at five eighths of that load, the unchanged code gave 7.3, 7.4, 7.9, 9.0, 9.3 and 12.5 ms on round trips of 2.3 to 3.0 ms.

## Options

The round trip varied between runs by more than any gain, so the figure is the median write less two median gets, in ms. The variants were prototypes and were not committed.

| Variant | Six servers | 60 servers | Why it was not kept |
| --- | --- | --- | --- |
| Unchanged | 2.2 to 6.3 in seven runs | 3.1, 3.5, 3.4, 3.6 | |
| No batch interval | 1.4 | | Twice the batches. The get's median rose to 6.0 ms and the write's to 13.4, in one run. |
| Batches every 1 ms | 3.2, 5.3, 1.6 | | The first record waits 0.9 ms less, for half as many batches again. No gain was shown at the client. |
| `pwritev2` on the write thread; on the goroutine | 3.5; 3.2 | | No gain. |
| Four processors | 2.8 | | No gain. |
| Reno instead of BBR | 4.1 | | No gain. |
| Leave a segment after a second that is 15% and 0.5 ms slower than the best recent one | 3.2 | 3.2, 2.6 | About 0.5 ms, within the range, for an etcd commit per switch. |

Acknowledging any three of four copies would remove most of the 1.2 ms wait for the slowest one. It was not built: it needs half as much traffic again, and another recovery rule.
