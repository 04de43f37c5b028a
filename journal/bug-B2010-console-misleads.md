# B2010: the console collapsed a hot key's spaces, and hid an overload

Status: fixed

- **Found by:** a model that tested 0.6.0 in a browser.
- **Symptom:** "Hottest keys" showed `a  b` with one space. Under 1,500 concurrent scans, the state was `healthy` in over half of the samples. Under 30,000 concurrent gets, the plot showed a p99 of 16 µs while the client saw 2.7 s, and the table of servers marked none as overloaded.
- **Cause:** The key's cell lacked a `code` element. A server measured only the wait of a scan's first page, so it reported none once all scans had begun. The excess of gets waits in the client, which the histograms omitted.
- **Fix:** Keys, events and details keep their spaces. The waits of later pages have a mean of their own, and a server reports the larger one, to the balancer too. A request that its client has flagged as delayed adds the flag's threshold, at most 200 ms, to its latency, and the heading says so. The table marks an overloaded server.
- **Measured** on three servers and three cores, once each: 13 of 44 samples were `healthy` under the scans, and none now. Under the gets, the client's p99 was about 0.65 s; the plot's was 2 µs, and is now 257 ms. Eight concurrent scans stay `healthy`.
- **Rejected:** One mean for all pages, because later pages go first and would hide the wait of new scans. The client's exact wait, for which a request's header has no room.
- **Not reproduced:** Repair was once said to wait for two live servers, 7 s after a heal. By reading, that is true: an owner's grace period also covers a peer that it still suspects or finds slow.
- **Cost:** One mutex for each later page that waits. `regiondb_request_duration_seconds` is higher under overload.
- **Test:** `TestHottestKeyKeepsItsSpaces`, `TestOverloadedServerIsMarked`, `TestServerIsOverloadedWhileOnlyBegunScansWait` and `TestRequestDurationIncludesTheWaitInTheClient`.
