# H2800: while commits were slow and reads quick, a server never learned that its commit had succeeded

Status: fixed.

- **Found by:** a model that traced [a test's rare wait](overlapping-failures.md#the-last-healthy-holder). By reading, 0.6.0 has it too.
- **Symptom:** Each commit of a manifest was delayed by a second. In 2 of about 110 runs, an owner still repeated a stored commit after 15 s, so its flush did not end.
- **Cause:** A node has one timeout for all its attempts on the metastore, which starts at 400 ms. An expiry doubled it, and any quick reply halved it. A read between two attempts therefore undid each doubling. Flush commits wait in a queue of their own, so they can be slow while reads are not.
- **Fix:** No reply lowers the timeout for 2 s after an expiry, within which the caller repeats its attempt. An expiry also raises it if a reply has changed it meanwhile.
- **Rejected:** One timeout for reads and one for writes, since a quick small write would starve a large one likewise.
- **Cost:** For 2 s after a silent coordinator, a second silent one costs twice as much.
- **Test:** `TestSlowCommitEndsBesideQuickReads`, with a mutant.
