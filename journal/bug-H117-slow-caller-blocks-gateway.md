# H117: One slow caller blocked a gateway's large reads or writes

Status: open. The reported cases are fixed. Slow transfers beyond the reserves still delay other calls of their size class. With 512 MiB, the reserves have room for three uploads of 16 MB, and for seven such reads by Go or two by other clients.

- **Found by:** independent model tester, review of the fix of H7.
- **Symptom:** While one caller transferred 16 MB at 300 KiB/s, another's read of 16 MB, or write of 1 MB, timed out after 40 s.
- **Cause:** A call kept its reservation in its size class while it waited for its caller. The fix of H7 covered only servers.
- **Fix:** After 250 ms of waiting, a read or change stream with over 2 MiB moves to a reserve of two size classes. An upload moves to a reserve of one, and is admitted again when it is complete. Beside five slow readers the longest read took 0.7 s, and beside three slow uploads the longest write 0.2 s.
- **Attempt:** A large read waited, without memory, while the slow calls of its connection had more than the reserve had left. One connection then delayed no other, but [a read inside a scan's loop never succeeded](bug-H2952-nested-read-waits-for-own-scan.md), so that was undone.
- **Second attempt:** A read that had waited 1 s for its caller, had no room in the reserve and kept another waiting was reset with `REFUSED_STREAM`, by a forged frame in each direction. The open test passed. But beside 30 readers of 12 MB at 300 KB/s, a fast read through a gateway with 512 MiB still took 7.6 to 9.7 s, where three of four had failed after 10 s. By reading, each retry of a slow caller has the size class again, and the forged frame enters only with the caller's next bytes, which a stopped caller never sends. It was not kept, because it ends reads that would have finished, for that small gain.
- **Remains:** gRPC sends and receives whole messages in memory, and Go's client needs a row in one message, so the files that a server uses cannot hold such a reply. Ending slow calls instead would make large rows unreadable over a slow link. gRPC's internal stream could write a message in parts, and so from a file, but only reflection reaches that method; that was not tried. A mapped file could back a message, but gRPC has the buffer before the caller is known to be slow, so every large reply would pass the disk.
- **Tests:** `TestUnreadLargeRowDelaysNoOtherRead`, `TestSlowUploadDelaysNoOtherWrite`. `TestUnreadLargeRowsOfManyConnectionsDelayNoOtherRead` is expected to fail.
- **Cost:** With that of [H121](bug-H121-slow-uploads-livelock.md), the reserves add up to two thirds of the calls' share. With 30 readers of 16 MB at 20 MB/s each, a gateway with 512 MiB peaked at 390 MiB instead of 270. A complete upload that finds no memory in 10 s gets `Unavailable`.
