# The national target

## The questions

One machine gives four servers their share of the national load, but over loopback, and its generators take half of its cores. So:

1. **Does a server hold its share, 55,000 operations a second, across a network?** Four servers are the fewest that survive a crash with three copies.
2. **Does the highest rate grow linearly with the servers?** A server has at most 12 peers, so the clusters have 4, 8 and 16 servers.
3. **What does doubling a loaded cluster cost?** From 8 to 16.

## The machines

All runs are of ab3b0656 with TLS, one each, on virtual machines with a round trip of about 2 ms. Their processors differ by up to a factor of two, and some lost 20 to 65% of their time for seconds. Their network is a tunnel that runs on each machine's own cores, as two single threads. No reply was wrong, and no request of a trial that held failed.

## One server's share

Four servers with eight cores and 8 GiB, and twelve generators with four cores, ran `national-slice.json`. The search is `--find-max-rate 50ms`.

| Clients | Highest rate of a server | Its process then, cores | The tunnel's two threads |
| --- | --- | --- | --- |
| 2,000 | 30,900 | About 1.7 | 94 to 98% busy each, one step higher |
| 2,000, echoes only | 23,100 | | |
| 12, on a fifth of the rows | 77,900 | | |

**With 2,000 clients the share is not shown: this network carries 56% of it.** Each request is then a packet of its own, and echoes, which do no database work, reach no more. At the full rate the read p99 was 901 ms.

With 12 clients, requests share packets. The whole workload then held its 55,000 operations a second for each server, on 1.9 cores, through a crash and a restart. Reads had a p99 of 36.4 ms and echoes 36.1, and 15.8% and 15.7% of them were slow. The longest read at the crash took 124 ms, and the longest of the run 159.

## Scaling

`kobalt.json` in proportion, with 100 readings a meter, 1,000 clients, four cores a server, and three generators for two servers. The search is `--find-max-rate 100ms`, to within 10%, with trials of 10 s.

| Servers | Highest rate | For each server | Server CPU for an operation, µs |
| --- | --- | --- | --- |
| 4 | 132,000 | 33,000 | 38 |
| 8 | 242,000 | 30,300 | 40 |
| 16 | 419,000 | 26,200 | 42 |

Four times the servers carry 3.2 times the rate, which is 79% of linear. The CPU for an operation grows by a tenth. The limit is each machine's tunnel, so a larger cluster's p99 is decided by the slowest of more machines; that explanation was not tested. Sixteen servers finished all of 498,000 requests a second, with a p99 of 148 ms.

## Doubling

Eight servers held 400 million rows and 132,000 operations a second, and eight more started at once. After 70 s every server had 65 to 68 regions. The longest get of that time took 141 ms, against 258 in the 30 s before, and the get p99 fell from about 30 ms to 12. Reads and echoes had the same p99, 19.6 and 19.5 ms. The cold start of the clients had evicted one server.

## The whole target on paper

For one of 60 servers with 16 cores, 64 GB and 3.84 TB. No part was run at the whole size.

| Demand | Cost | Need | Measured |
| --- | --- | --- | --- |
| 55,000 operations a second; 66,000 with a rack of six down | [54 µs each](main-job-towards-0.6.0.md) | 3.0 cores; 3.6 | At 55,000, on four servers with 75 million rows each |
| A day's upload in an hour, 13,300 rows a second | [17 µs a row](time-windows.md#uploads) | 0.2 cores | At ten times that rate |
| 200 dashboard users and billing | [2.6 cores in all](sql-speed.md#beside-the-main-job) for 40 charts and 4.5 million billed rows a second | Under 0.1 cores | On six servers, with cached rows |
| Settlement of a day in 30 minutes, 27,000 rows a second | [At most 230 ns a row](targets-of-sorted-file-4.md) | Under 0.1 cores | In the engine, without disk reads |
| 400 billion rows; 1.14 trillion on 120 servers | 11.6 bytes a row, three copies | 232 GB; 330 GB | At 8.3 bytes for imported rows, on 16.6 GB a server |
| Their indexes | At most 0.15 bytes a row | 1.0 GB; 1.4 GB | With 1.5 billion rows a server |
| 55,000 requests a second from separate clients | A packet each way | 110,000 packets a second | **No:** 56% of it |

So a server needs about a quarter of its cores, a tenth of its disk and a few percent of its memory for indexes. Three things are not shown: the packets, the reads that miss the cache when a server has 90 times the slice's rows, and any total above 500,000 operations a second.
