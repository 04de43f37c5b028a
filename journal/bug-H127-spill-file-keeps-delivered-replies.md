# H127: a temporary file kept the replies that it had delivered

Status: fixed.

- **Found by:** a model developer, from a lead of an independent model tester.
- **Symptom:** In a test, eight slow readers always had up to three replies of 3 MiB outstanding. Their files grew with every reply, beyond twice that backlog. At the server's limit, slow transfers delay other requests again, as in [H7](bug-H7-slow-reader-blocks-large-reads.md). It was not shown on separate processes.
- **Cause:** A connection had one file, which it closed only when it had no spilled reply left.
- **Fix:** It reads one file and appends to a second, and closes the first at its end.
- **Test:** `TestDeliveredRepliesLeaveTheSpillSpace`.
- **Cost:** A second descriptor. The files can still take twice a connection's largest backlog.
