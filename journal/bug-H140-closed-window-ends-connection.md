# H140: a slow proxy's closed receive window ends a client's connection

Status: open. The kernel's timeout is fixed; a read under about 40 KiB/s can still be closed.

- **Found by:** an independent model tester, review of fixes; first seen with the fix of [H132](bug-H132-send-buffer-hides-progress.md).
- **Symptom:** Through a proxy at 36 KiB/s, a value of 2 MB could be neither read nor written. The connection was reset and the transfer repeated until its timeout, although only one under 128 KiB in 5 s, or 26 KiB/s, is to be closed.
- **Cause:** A slow receiver opens its window in steps: here 122 KiB after 3.6 s, and 62 KiB after 1.5 s more. `TCP_USER_TIMEOUT` was 3 s, and Linux also counts the time for which a live peer's window is closed. Besides, some intervals of 5 s contain only one step, and the server judges each interval, not the average.
- **Partial fix:** Both ends of a client's connection use 6 s. Links between nodes keep 3 s. Both transfers then took 55 s.
- **What remains:** The second cause. With and without TLS, it interrupted 2 of 8 reads at 36 KiB/s, and none of 8 at 40 or 48 KiB/s. An upload at 27 KiB/s did not finish. Earlier clients, and one with its own `Config.Network`, keep their timeout for uploads.
- **Not tried:** Judging the average over a longer time. The server cannot tell such a connection from a stalled one after 5 s, and the promise is to close that one and free its memory.
- **Test:** `TestClientConnectionOutlastsAClosedWindow`. `TestReceiverAboveTheMinimumRateGetsItsReply` is expected to fail.
- **Cost:** A request on a connection whose packets are dropped, while new connections work, took 5 to 7.4 s instead of 4.4 s. A client that stops reading holds its replies for 5 s instead of 3 s.
