# H2521: reads that queued for 5 s on busy disks stopped all reads for minutes

Status: fixed.

- **Found by:** a model that tried to break the fix of H2009
- **Symptom:** On saturated disks, 70% of the gets timed out, and single gets took 124 s after the load. Release 0.6.0 answered each within 12 s.
- **Cause:** The fix of H2009 counted the wait for a slot against its timeout. Each expired read went to both peers, whose queues were as long. No release has this bug.
- **Fix:** A read that waits for a slot asks the peers only if the disk has finished no read for 5 s, or has an abandoned one. It keeps its position in the queue meanwhile. Two runs then had 3,313 and 3,373 gets, none failed, and the longest took 11.5 s.
- **Rejected:** A first version queued again after each 5 s, and 240 of 3,650 gets starved.
- **Test:** `TestReadsThatQueueOnABusyDiskStayLocal`.
