# K26: concurrent scans exceeded 1.25 times the memory budget

Status: fixed

- **Found by:** independent model testers, stress and review of fixes.
- **Symptom:** Four servers with 128 MiB shared four cores with 4,000 scanning clients. The peak was 209 to 236 MiB, against a limit of 160. After the first fix, it was still 251 MiB with 8,100 TLS clients, and 209 with 513 clients that scanned [B106](bug-B106-reads-of-many-files-exceed-memory.md)'s rows.
- **Cause:** The stacks and state of connections and polls, about 50 MiB, were uncharged, and any number of short pages passed the scan limiter at once. With TLS, thousands of handshakes waited for a processor with 25 KiB each, and 8,192 connections take over 100 MiB even when idle. Scans of large rows evicted 400 MB of cache segments a second, which only a collection frees.
- **Fix:** The block cache gives up 12 KiB for each connection and 8 KiB for each poll. One short page per 4 MiB of the requests' share is built at a time, in a pooled buffer. A TLS port accepts no connection while 256 handshakes wait, and at most one for each 16 KiB of budget above 64 MiB. The cache admits no data block while the Go runtime exceeds its memory limit by 3%.
- **Rejected:** Charging the connections alone raised the peak to 277 MiB, because more pages then read files at once. Without the pooled buffer it was 175 MiB. Letting reads on the event loop skip a contended cache left the large rows at 197 and 202 MiB. The lower limit on TLS connections alone left 205 to 220.
- **Cost:** 4,000 clients take 47 MiB or more of each server's block cache. Beside long scans, a short one can wait for other short ones, or get `Overloaded`. If hung disk reads hold every slot, short scans of that server's other regions wait until it is drained: 16 s in a simulated cluster. With TLS, a server of 128 MiB takes 4,096 connections instead of 8,192; from 192 MiB on nothing changes. A server that stays beyond its runtime's limit caches no new data blocks.
- **Test:** `TestConnectionsAreChargedUntilTheyEnd`, `TestPageThatBypassesTheLimiterNeedsASlot`, `TestBacklogOfHandshakesStaysInTheKernel`, `TestSmallBudgetPermitsFewerConnectionsWithTLS`, `TestNoBlockIsAdmittedBeyondTheMemoryLimitOfTheRuntime`. The former test with 4,800 clients had ceased to show the bug, at 137 MiB, and needed 17,000 descriptors.

Three servers and the clients shared five cores for 20 s, one run each. Many of these scans were shed or timed out.

| Clients and rows | Budget, MiB | Peak resident memory, MiB | Of which anonymous |
| --- | --- | --- | --- |
| 8,100, scanning 300 rows of 1 KB | 128 | 140 | 99 |
| The same with TLS | 128 | 157 | 113 |
| The same with TLS | 192 | 238 | 194 |
| 513, scanning 3 rows of 12 kB in each of 30 files | 128 | 151 | 101 |
| 2,100, scanning 96 such rows | 128 | 135 | 93 |
| 2,100, scanning 3 rows of 100 kB in each of 10 files | 128 | 138 | 93 |
