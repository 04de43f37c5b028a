# Four terabytes on sixty servers

## The question

One machine holds a tenth of the brief's servers and a hundredth of its rows, without network delay. So: **do 60 servers hold the brief's 40 billion rows and its full load from 4,000 TLS clients, and what do a crash, a silent machine, a power loss, a rack and a rolling restart cost there, above the calm longest read?** That needs the exact size.

A rehearsal on six servers, each with its full share of rows and load, comes first. It shows whether the data fits on their disks, how long the load and each restart take, and whether the report labels the right seconds.

## The rehearsal

One run of ab3b0656 on six servers and four generators with four cores each: 4 billion rows, 33,000 operations a second and 400 clients. The load took 964 s, and left 16.6 GB on each server, which is 8.3 bytes a row. No request failed, no reply was wrong, and the report labelled each fault's seconds and servers correctly. Calm reads had a p99 of 7.7 ms, and echoes 7.5.

| Fault | Longest read, ms | In its return, ms |
| --- | --- | --- |
| A crash | 81 | 186 |
| A machine cut off | 236 | 65 |
| A power loss | 143 | 34 |
| A rack of two servers and a coordinator cut off | 233 | 198, when the network healed; 57 later |

A second run, on a small table with 4,000 clients, restarted each node. That took 2 s for a coordinator and 15 s for a server, so the window for 60 servers must have over 900 s.

**One slow generator machine decides the longest read of a run.** So the report now has *stalls*: for each server and second, the median over the generators of their longest read on it. In that restart, the longest read took 363 ms, on one generator, and no server's stall exceeded 99.

**A server whose heap grows stalls.** The restarted server stalled all its reads four times in six seconds, for 104 to 181 ms, with no withheld time. On these machines the first touch of a huge page takes 5 to 9 ms, against 1.2 to 1.6 ms for as many small pages.
