# H2008: the coordinators had no leader for up to 100 s after a partition had healed

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** After a cut of 56 s a region waited 52 s more, and 103 s after one of 111 s.
- **Cause:** etcd opened the Raft sockets, without the retransmission limits of regiondb's own. Its read timeout of 5 s has no effect, because `DialContext` overrides the dialer that sets it. So the streams survived the cut, and waited for a retransmission whose interval had doubled up to 120 s.
- **Fix:** regiondb listens on the Raft port and serves etcd's handler there. A member sends on the streams that it has accepted, which now fail after 3 s without an acknowledgment. etcd then sends on new connections, until the reader's keepalive opens another stream. After cuts of 8, 56 and 111 s, and of one link between followers, the region served within 1 s (one run each).
- **Correction:** The first fix kept idle connections for 5 s. etcd has four senders without a timeout, so a second cut soon after the streams had been down could block them all. The test failed 1 of 72 runs on busy cores. The port now closes each connection after its request, and 320 of 320 passed. While a stream is down, each message therefore costs a handshake.
- **Rejected:** Changing etcd's dialer through reflection races with its first connections. Restarting a stalled member treats only a group without a leader. Setting options on the descriptors in `/proc/self/fd` needs Linux and a poll.
- **Cost:** The connections that etcd dials keep the kernel's defaults. One that carries a database to a rejoining member during the cut can still wait for its retransmission.
- **Test:** `TestGroupCommitsAfterItsRaftConnectionsFallSilent`, with a mutant, and `TestRaftPortKeepsNoIdleConnection`. `TestOldDiskLosesWritesWithoutTheGate` starts etcd itself, and now opens the port too.
