# B2823: saturating single writes stalled for 7 to 20 s at a time

Status: fixed

- **Found by:** a model that tested 0.6.0, as a lead.
- **Symptom:** With 2,000 writers of one row at 128 MiB, calls took 7 to 10 s. With results of 2 KB, they timed out after 20 s.
- **Cause:** Request ids beyond their share count as memtables, and only time frees them. A burst filled that memory in 5 s. The ids are counted twice a second, so it also took what [starved writes](bug-B2822-back-pressure-starves-writers.md) should get.
- **Fix:** For a write that is under 2 s old, the excess ids count a sixth more. A result above 128 bytes is charged at once. The longest call took 4.5 s in both loads.
- **Rejected:** A limit on the ids' growth per second would even the rate out, but slow every short burst.
- **Cost:** The 2,000 writers made 684,000 increments instead of 745,000, in one run each. The rate still alternates between 50,000 and under 1,000 a second.
- **Test:** `TestRequestIDsOfNewWritesLeaveMemoryForStarvedOnes`.
