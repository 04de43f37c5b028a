# H132: the kernel's send buffer hid the progress of a slow connection

Status: fixed.

- **Found by:** an independent model tester, review of fixes.
- **Symptom:** Through a proxy at 64 KiB/s, a value of 5 MB could be neither read nor written: the connection was closed and the transfer repeated until its timeout. Release 0.4.0 fails that read too. Beside 12 slow pipelining clients, another client's get took 18 s. All three passed with send buffers of 256 KiB, which the reproduction of [H7](bug-H7-slow-reader-blocks-large-reads.md) sets.
- **Cause:** Linux resumes a blocked write only when a third of a send buffer of up to 4 MiB is free. Meanwhile a server saw no progress, and moved no reply out of its size class. A client took the time in which its last megabytes left the buffer for silence.
- **Fix:** A blocked write is retried every 50 ms, and a client's socket holds about 128 KiB of unsent bytes (`TCP_NOTSENT_LOWAT`). Both transfers then took 77 s, and that get 2 s.
- **Failed attempts:** That limit on a server's sockets halved the rate of large gets by clients with small receive buffers, because each reply held its memory for longer. Retries alone did not fix the upload.
- **Test:** `TestBlockedWriteResumesAfterAShortRead`, `TestRetriedWriteKeepsItsBytesAndDeadline`, `TestBlockedConnectionHoldsFewUnsentBytes`.
- **Cost:** A timer for each write that may block, and more wakeups for a client's large request.
- **Limit:** Slower proxies are the subject of [H140](bug-H140-closed-window-ends-connection.md). Earlier clients, and one with its own `Config.Network`, have no limit on unsent bytes.
