# L110: a proxied first attempt in a paused gateway undid a later write

Status: fixed.

**Found by** an independent model tester, review of the gateway's fixes.

**Symptom.** A Java deletion passed nginx or HAProxy, and waited in a paused gateway. Only the client's side of the connection was closed, and the resend succeeded at another gateway. The first attempt then deleted a later write. A load with such faults also applied Java and Node writes twice.

**Cause.** The fix of [L105](bug-L105-marked-resend-overtakes-proxied-batch.md) compared the resend with the time at which the gateway read the call, which followed the pause.

**Fix.** A proxied call is dated by the last ping that its connection answered before it, or else by the TCP handshake. Linux reports that time even for a connection that waited in the accept queue.

**Tests.** `TestFirstAttemptThatIsDelayedBehindAProxyUndoesNoLaterWrite`, `TestForwardTimeIncludesTheWaitInTheAcceptQueue`.

**Cost.** For the retry window after a marked resend, an equal proxied write gets `Unknown` if its connection is older than the resend, and has answered no ping since. Pings within 50 ms of each other count as the first.

**Limits.** A handshake that follows the resend is a case of [L39](bug-L39-resend-to-other-gateway.md). So is one that appears to: on macOS, or if the other gateway's clock lags by more than the time between the attempts.
