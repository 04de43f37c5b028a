# H118: Clients that kept reading over slow links starved other large reads

Status: fixed.

- **Found by:** independent model tester, review of the fix of H7.
- **Symptom:** While 24 clients repeatedly read 16 MB at 1.5 MB/s, another table's scan of 5 MB timed out after 40 s. The space for temporary files was mostly free.
- **Cause:** Every reply held its size class for a second before it moved. Replies began more often than that, so the class's queue outlasted the 2 s that a read waits.
- **Fix:** If other requests wait for its size class, a reply moves after 100 ms of backlog, or at once if its connection was slow in the last minute. The scan's median is 87 ms, and its maximum 4.9 s.
- **Test:** `TestRepeatedSlowRepliesDelayNoOtherRead`.
- **Cost:** Under overload, more replies go through temporary files. A connection's first slow reply still holds its class for one write of 128 KiB: while 30 new clients started at 300 KiB/s, a scan took up to 18 s.
