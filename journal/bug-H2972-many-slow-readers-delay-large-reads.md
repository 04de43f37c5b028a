# H2972: dozens of slow readers make a fast client's large reads time out

Status: fixed.

- **Found by:** a model that tested the fix of [H7](bug-H7-slow-reader-blocks-large-reads.md). Release 0.6.0 has it too.
- **Symptom:** Sixty clients each got a value of 3 MB at 41 KB/s from a server with 128 MiB and a disk of 500 MB. A fast client's gets of it took 2 to 17 s instead of 0.06 s, and one or two of nine failed at a timeout of 10 s.
- **Cause:** A writer moved its replies out of their size class only between two writes, and a slow peer blocks one write for seconds. Once the reserve and the disk were full, each slow reply also had the class for a second before it was refused. Its client returned on a new connection, and the fast read queued behind all of them.
- **Fix:** A timer moves the replies every 100 ms during a blocked write. For a minute after a slow reply is refused, the large reads from its IP address get memory only while no other read waits, and do not count towards the others' limit of waiters. In two runs the fast client then had 36 gets without a failure, the longest in 1.1 and 1.4 s. The slow clients all finished in 82 s, against 88. With a disk of 20 GB the longest get took 1.4 s, and beside 90 readers of 1 MB, 5 s.
- **Rejected,** on paper: Turns among hosts give all fast reads of a host one turn a second. Refusing a slow host's reads at once would lock out a fast client with the same address. Spilling each reply at once while reads wait would cost fast clients a copy to the disk. A low priority for every slow connection could starve a host that is only short of processor time.
- **Wrong guess:** The first version kept a reply's last buffer, and so its reservation, during a blocked write. Beside 90 readers of 1 MB a get took 8.6 s. That buffer is now written from a copy, so it can be released.
- **Limit:** A server learns that a client is slow only from a reply. So each new slow reply has its size class for 100 ms, and without room in the reserve and on the disk, each new slow address for a second. A fast client with the address of slow ones waits among them in that case, as before.
- **Cost:** A timer for each 32 KiB of a backlog, and one more copy of the last MiB of a large reply that the socket does not take at once. In seven alternating runs of 4 s on loopback, eight callers completed 6,143 to 8,066 gets of 600 KB against 6,513 to 8,156, and 753 to 918 of 6 MB against 781 to 934. While other addresses keep a size class busy, the large reads of a slow address get `ErrOverloaded` for up to that minute.
- **Tests:** `TestReadPassesDozensOfSlowReadersWithinItsTimeout`, `TestReadsPassSlowReadersThatRetryWithoutDiskSpace`, `TestRepliesThatAreSpilledDuringABlockedWriteArriveWhole`, `TestLowPriorityWaitersFollowAllOthersInArrivalOrder`.
