# B2006: a running read of several ranges was shed; so was part of one burst (B982)

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** While a server was overloaded, a `ReadRows` of several ranges got `ResourceExhausted` after it had delivered rows: 142 of 162. A gateway also refused up to 14% of a burst of gets that needed 77% of its timeout.
- **Cause:** Only the pages of one `Scan` counted as one operation. Each later page and batch of a `MultiScan` was new work for the server, as was each further native call of the gateway. The gateway's probe gives a lower bound of a call's wait, which can be half of it, so shedding began at half of the timeout.
- **Fix:** After its first result, a `MultiScan`, a scan by key times and a gateway's read mark their context, and all scans and batches with it have begun. A server sheds a batch as a whole, if it admits none of its first entries. The gateway adds the duration of the previous probe, which gives an upper bound, and sheds from 90% of the timeout.
- **Rejected:** The mark alone: a reply with only shed outcomes counted as a result, so every read was admitted, and 140 of 160 timed out. Shedding a batch by its first entry: 1 of 580 completed, because the last entry's goroutine queues first. Now 60 and 56 completed in two runs, 515 and 522 were refused at their start, and none failed later.
- **Cost:** A large entry still waits for the limiter twice, so one range of the same size completes five times as often. A burst that needs over 90% of its timeout is still shed in part. The goodput of gets under a lasting overload was not measured again.
- **Test:** `TestLaterPagesOfAReadOfRangesHaveBegun`, `TestOverloadedServerShedsABatchOfRangesAsAWhole`, `TestBurstIsShedOnlyIfItNeedsNearlyItsTimeout`.
