# H7: One slow reader of a large value blocked all large reads

Status: fixed. [Dozens of slow readers](bug-H2972-many-slow-readers-delay-large-reads.md) needed a further fix.

- **Found by:** independent model tester, stress.
- **Symptom:** While one client received 16 MB at 200 KiB/s, another's scan of a 5 MB row failed after 40 s.
- **Cause:** A reply kept its reservation in its size class until it was written, and an upload had its own from its first bytes.
- **Fix:** After 1 s of backlog, a connection's replies move to a reserve of a third of the requests' share, which the block cache gives up. If that is full, they move to an unlinked file with checksums. So does an upload after 1 s, once another request waits for its memory; it is admitted again when it is complete. Beside 12 slow readers the longest scan took 7.8 s, and beside 12 slow writers the longest put 0.7 s. Both timed out at 40 s with only the reserve. If the disk has no room either and another read waits, a slow connection's replies that have not begun are replaced by `Overloaded`. If one has begun, the connection is closed. The client retries both, and the replies in the reserve always finish. An upload is refused likewise while other slow transfers have the disk space.
- **Rejected:** Closing every such connection would also lose its reply in the reserve, so two slow clients with several reads each could end each other for ever.
- **Limit:** A slow upload keeps its size class if no temporary file could hold it: on a disk that is full, and so refuses writes anyway, impaired, or under 32 times its size. Refusing it there would let slow uploads end each other for ever.
- **Tests:** `TestSlowReplyLeavesItsSizeClass`, `TestSeveralSlowRepliesDelayNoOtherRead`, `TestSlowUploadDelaysNoOtherRequest`, `TestDamagedSpilledReplyEndsItsConnection`. `TestSlowRepliesDelayNoOtherReadOnAFullDisk` and `TestSlowUploadIsRefusedWhileOthersHaveTheDiskSpace` cover the last cases, which were not run on real processes.
- **Cost:** That disk space, and a descriptor for each such transfer. Each slow transfer still holds its size class for its first second or more. A complete upload that finds no memory in 2.5 s is sent again. An I/O error in a spilled frame closes its connection.
