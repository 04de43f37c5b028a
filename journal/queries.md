# Aggregates and many ranges reuse the scan

An aggregate request is a scan request whose page the owner reduces to groups. A read of many ranges is a batch of scan requests. Both keep their position in the client as a key, so neither adds server state, a second merge, or a rule for moves and failures.

## Problem

A month's totals shipped every row to the client. The newest row of 5,000 prefixes took 5,000 requests, and the Bigtable gateway read row ranges one round trip at a time.

## Design

- The client divides an aggregate's range at its cached region boundaries and reads 32 partitions at once. The partitions are disjoint whatever the regions become. The rows of a prefix are adjacent, so groups merge as a stream, without a hash table. A partition waits once it has 256 KiB of unread groups. The command line used 48 MiB for 500,000 groups.
- A number is a 64-bit coefficient and a scale, and becomes a `big.Int` on overflow. The usual row then allocates nothing. No decimal library was measured.
- A batch entry that asks for more than 32 rows is first tried as a short scan, which needs no slot at the scan gate. Bigtable ranges have no limit of their own, and most are short.
- A batch has at most 1,000 entries per server and 4,000 per round, so 5,000 ranges take two rounds.

## Measurements

`go test ./internal/frontend/bigtable -run '^$' -bench Queries -count 3`: two million compacted rows of eight cells in 40 regions, on a memory file system. Five servers, three coordinators and the client share 10 vCPUs of a machine whose other processors were saturated. These are local figures, and the versions did not alternate.

| Version | Server ns a row: count | Aggregate, 100 rows a group | Get p99 in ms: alone | During an aggregate |
| --- | --- | --- | --- | --- |
| First (33079fc): 512 KiB pages, 32 requests in flight | 103–129 | 197–214 | 0.36–0.44 | 7.0–8.5 |
| One request per server, a projection that stops at its last column, and addition without a call (61858b2) | 93–111 | 153–168 | 0.47–1.6 | 2.7–4.1 |
| 128 KiB pages (70cc1a2) | 122–140 | 168–193 | 0.30–0.48 | 3.5–4.7 |
| The same, with the aggregate in another process than the gets | | | 0.46–0.78 | 1.3–1.7 |

The three changes of the second row were not measured separately.

The page size was chosen with an ungrouped aggregate from a second client, in two alternating runs:

| Page | Get p99 in ms: alone | During | Server ns a row, grouped |
| --- | --- | --- | --- |
| 512 KiB | 1.5, 0.9 | 3.4, 3.1 | 147, 161 |
| 128 KiB | 0.9, 1.0 | 1.3, 1.6 | 204, 210 |
| 32 KiB | 1.6, 1.2 | 1.5, 1.0 | 275, 253 |

| Goal | Result |
| --- | --- |
| 10 million rows a second per server core | **Missed**: 7.1–8.2 million counted, 5.2–6.0 million aggregated. |
| Get p99 within twice its calm value | **Missed** for a grouped aggregate: about 2.6 times from another process, and about 10 times in the process that consumes the groups. The cause of that difference was not isolated. |
| The newest row of 5,000 prefixes in 15 ms | **Missed** in the last nine runs, at 19–24 ms. Three earlier runs of the same read path took 14.8–15.6 ms for the same CPU time: 6 µs a range in the servers, half of it the seek, and 3 µs in the client, which does not overlap its rounds. |
| Bigtable ranges within twice the cost of keys | 1.1–1.5 times, in latency and in server CPU, for 5,000 ranges of one row. Through a gateway they took 77–87 ms, and the keys 71–75 ms. |

In the first version's profile, copying the selected column into the page took 41% of an aggregate, reducing the page 34%, and entering blocks 11%.

## Not built

| Option | Reason |
| --- | --- |
| Reducing rows in their blocks, without a page | It would save the copy and a second decoding, which is about the distance to the goal. It needs a second output path through the merge. |
| Several small pages per request | It would recover the cost of the smaller pages, but needs a pause between them that lets a get run. |

## A wrong guess

The first tests split a region and assumed two partitions. Their client still had one route, and they passed with overlapping partitions. The mutant of that rule showed it, and the tests now move one half to another server.
