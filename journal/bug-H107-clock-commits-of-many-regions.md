# H107: with two servers, reads of expiring cells in many regions timed out

Status: fixed.

- **Found by:** an independent model tester, histories. The fix of [K10](bug-K10-expired-cells-during-outage.md) caused it.
- **Symptom:** One of three servers was down, and a cell expired each second in each of 1,000 regions. Gets took a median of 15 s, and 14% timed out.
- **Cause:** A server committed the clocks of 16 regions a second. A commit lets reads go on for 1 s, which the client's backoff could miss.
- **Fix:** A refused read queues its region, and the server commits eight of those at a time. The same 180 gets a second now take a median of 5 ms, and at most 38 ms.
- **Test:** `TestRefusedReadsOfManyRegionsCommitTheirClocksAtOnce`.
- **Cost:** While a log is stalled, up to one commit a second for each region that refuses a read. The metastore's throughput bounds the number of such regions.
