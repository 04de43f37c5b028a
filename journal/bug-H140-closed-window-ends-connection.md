# H140: a slow proxy's closed receive window ends a client's connection

Status: fixed.

- **Found by:** an independent model tester, review of fixes; first seen with the fix of [H132](bug-H132-send-buffer-hides-progress.md).
- **Symptom:** Through a proxy at 36 KiB/s, a value of 2 MB could be neither read nor written. The connection was reset and the transfer repeated until its timeout, although only one under 128 KiB in 5 s, or 26 KiB/s, is to be closed.
- **Cause:** A slow receiver opens its window in steps: here 122 KiB after 3.6 s, and 62 KiB after 1.5 s more. `TCP_USER_TIMEOUT` was 3 s, and Linux also counts the time for which a live peer's window is closed. Besides, some intervals of 5 s contain only one step, and the server judges each interval, not the average.
- **Fix of the first cause:** Both ends of a client's connection use 6 s. Links between nodes keep 3 s. Both transfers then took 55 s.
- **The second cause alone:** With and without TLS, it interrupted 2 of 8 reads at 36 KiB/s, and none of 8 at 40 or 48 KiB/s. An upload at 27 KiB/s did not finish. Earlier clients, and one with its own `Config.Network`, keep their timeout for uploads.
- **Its fix:** Each byte postpones the deadline by its time at 26 KiB/s, to at most 5 s from now. A stalled connection is therefore closed as early as before. Replies are written in parts of 32 KiB, to show that progress. This was tested in simulated time, with the steps above, and not again through a proxy.
- **Tests:** `TestClientConnectionOutlastsAClosedWindow`, `TestReceiverAboveTheMinimumRateGetsItsReply`, `TestSenderIsJudgedByItsAverageRate`.
- **Cost:** A request on a connection whose packets are dropped, while new connections work, took 5 to 7.4 s instead of 4.4 s. A client that stops reading holds its replies for 5 s instead of 3 s. One at half of the minimum rate is closed after 10 s instead of 5 s.
