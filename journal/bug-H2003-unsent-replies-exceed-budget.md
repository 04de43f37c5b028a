# H2003: a burst of gets, or unread replies, exceeded a gateway's budget

Status: fixed.

- **Found by:** a model that tested 0.6.0. [H1302](bug-H1302-stopped-caller-fills-gateway.md) had noted the unread replies.
- **Symptom:** With 256 MiB, a gateway reached over 600 MiB in a burst of 60,000 gets, and 1,280 MiB for a caller that did not read.
- **Cause:** A reply under 64 KiB was not charged after its handler had returned, and held a buffer of 56 KiB.
- **Fix:** A reply of up to 28 KiB is copied into a buffer of its size. Each stream counts against its connection until its status is written. A connection may hold what the total leaves of a third of the budget. Beyond that, its new calls get `Unavailable`, as do [its reads that have sent nothing yet](bug-H2486-paused-caller-blocks-reads.md). The two cases now reach 196 and 72 MiB, in one run each.
- **Rejected:** Keeping every handler until its reply is written. One stopped caller would then take all calls, as in H1302.
- **Cost:** A copy of each small reply, which was not timed. A reply of a write counts as 4 KiB, whatever its size.
- **Test:** `TestUnreadRepliesStayWithinTheirShareOfTheBudget`.
