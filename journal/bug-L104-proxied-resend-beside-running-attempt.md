# L104: a proxied resend applied twice while its first attempt was running

Status: fixed.

**Found by** an independent model tester, review of the gateway's fixes.

**Symptom.** A Go client's write with a current timestamp waited for its owner, behind nginx or HAProxy. Only the client's side of the connection was closed. Both attempts applied, in three of four runs.

**Cause.** A call that equaled a running one got no [call fingerprint](bug-L39-resend-to-other-gateway.md), because a ping was to show whether that one had lost its caller. The proxy answered the ping.

**Fix.** A proxied call gets no fingerprint only after an equal one has got `Unknown` [for a match](bug-L111-timeout-exempts-proxied-resend.md).

**Tests.** `TestProxiedResendAppliesOnceWhileItsFirstAttemptRuns`.

**Cost.** [B51](bug-B51-equal-writes-behind-proxy.md) now includes equal calls that overlap at one gateway.

The fix of [L113](bug-L113-proxied-batch-applied-twice.md) removed the exemption after an `Unknown`.
