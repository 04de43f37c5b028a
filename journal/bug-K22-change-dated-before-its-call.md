# K22: a change can be dated before its call

Status: fixed.

**Found by** a review of the journal and the history.

**Symptom.** With the servers' clocks an hour ahead and the coordinator's replies delayed by 200 ms, `restore --at` included a write that began after the instant.

**Cause.** A reading bounds cluster time only to within its round trip. Without a correct wall clock, the server took the lower bound. For forward steps of cluster time, see [W6](bug-W6-forward-step-leaves-no-usable-instant.md).

**Fix.** A server keeps the tightest bounds of its readings, widened by a drift of 500 ppm. It dates each change at the upper bound, whatever its wall clock says. The write stays invisible and unacknowledged until the lower bound has passed that time, and an ingestion or range restore waits as long before its commit. A change's time is then between its call and its reply. With the servers' clocks 8 ms off, 1,500 of 1,500 puts were dated outside their calls before, and none after.

**Tests.** `TestErrorBoundsEncloseClusterTime`, `TestErrorBoundsEncloseADriftingClusterTime`, `TestChangeTimeIsBetweenCallAndReplyUnderAnUncertainClock`, `TestWriteWaitsForAClockErrorBelowAMillisecond`, `TestIngestionIsNotAcknowledgedBeforeItsChangeTime`, `TestNarrowedErrorBoundsAreNoClockStep`.

**Cost.** A write to a table with a change retention takes at least the server's round trip to the coordinators, plus its wall clock's error if that is under 11 ms. The wait overlaps the log's. On one busy machine, the median put took 0.7 to 1.1 ms instead of 0.55 ms, and 9.5 ms with those wrong clocks. With replies delayed by 200 ms, it took 246 ms instead of 37 ms.

**Limit.** The bounds enclose the median of the coordinators' estimates as of the last reading. One coordinator's estimate, which `status` prints, can differ from that by its round trip to the others.

**Attempt.** The first fix waited only if the wall clock disagreed with the readings. But one that is 150 ms behind, with replies that take 200 ms, gives the same readings as a correct one with requests of 150 ms and replies of 50 ms.
