# K26: concurrent scans exceed 1.25 times the memory budget

Status: open. 4,000 clients now just fit a budget of 128 MiB; 4,800 take 185 MiB. TLS adds memory to each connection, and was not measured.

**Found by** independent model testers, stress and review of fixes.

**Symptom.** Four servers with 128 MiB shared four cores with 4,000 scanning clients. The peak was 209 to 236 MiB, against a limit of 160.

**Cause.** The stacks and state of connections and polls, about 50 MiB, were uncharged. Any number of short pages passed the scan limiter at once, each with uncharged buffers.

**Fix.** The block cache gives up 12 KiB for each connection and 8 KiB for each poll. One short page per 4 MiB of the requests' share is built at a time, in a pooled buffer. Four runs peaked at 148 to 160 MiB, and took 31 to 40 s instead of 62 to 76 s.

**Attempts.** Charging the connections alone raised the peak to 277 MiB, because more pages then read files at once. Without the pooled buffer it was 175 MiB.

**Remains.** The cache has no more to give. 8,192 connections, which every budget permits, take 96 MiB by themselves. A fix needs a lower limit, or connections without a goroutine each. Short scans of [B106](bug-B106-reads-of-many-files-exceed-memory.md)'s rows by 512 clients peak at 207 MiB, although the live heap is 73 MB after 5 s; the cause of that peak is not known.

**Tests.** `TestConnectionsAreChargedUntilTheyEnd`, `TestPageThatBypassesTheLimiterNeedsASlot`. `TestScansOfThousandsOfClientsStayWithinTheMemoryLimit`, with 4,800 clients, is expected to fail.

**Cost.** 4,000 clients take 47 MiB or more of each server's block cache. Beside long scans, a short one can wait for other short ones, or get `Overloaded`. If hung disk reads hold every slot, short scans of that server's other regions wait until it is drained: 16 s in a simulated cluster.
