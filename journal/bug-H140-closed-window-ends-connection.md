# H140: a closed receive window ended a client's connection after 3 s

Status: fixed.

- **Found by:** an independent model tester, review of fixes; first seen with the fix of [H132](bug-H132-send-buffer-hides-progress.md).
- **Symptom:** Through a proxy at 36 KiB/s, a value of 2 MB could be neither read nor written. The connection was reset and the transfer repeated until its timeout, although only one under 128 KiB in 5 s is to be closed.
- **Cause:** `TCP_USER_TIMEOUT` was 3 s, and Linux also counts the time for which a live peer's window is closed. A slow receiver opens its window in steps of about 120 KiB, which were 3.6 s apart.
- **Fix:** Both ends of a client's connection use 6 s, so the server's rule of 5 s decides. Links between nodes keep 3 s. Both transfers then took 55 s, and passed at 30 KiB/s too.
- **Test:** `TestClientConnectionOutlastsAClosedWindow`.
- **Cost:** A request on a connection whose packets are dropped, while new connections work, took 5 to 7.4 s instead of 4.4 s. A client that stops reading holds its replies for 5 s instead of 3 s.
- **Limit:** That rule judges each 5 s, not the average. At 27 to 30 KiB/s, the proxy's steps left some intervals under 128 KiB: reads were repeated at most once, and an upload at 27 KiB/s did not finish. Earlier clients, and one with its own `Config.Network`, keep their timeout for uploads.
