# L113: a proxied batch with current timestamps applied twice

Status: fixed.

**Found by** an independent model tester, load through nginx and HAProxy without a forwarding header.

**Symptom.** Under random faults of connections, two gateways and the servers, three entries of one successful Python batch applied twice, 4.7 s apart. A load that also delays and loses attempts in front of the proxy showed it in each run: 18 of 33,718 writes through nginx, and 25 of 28,806 through HAProxy.

**Cause.** After an `Unknown` for a match, the next equal call at that gateway got no [call fingerprint](bug-L39-resend-to-other-gateway.md), so that a deliberate repetition applied. That call could be a resend whose caller had missed the `Unknown`, an older attempt that the proxy forwarded late, or one that was waiting for the same claim. The wait for a dead gateway's claim takes 5 s, which fits the first report. That run logged no attempts, so its ordering is not known. The exemption of [L106](bug-L106-late-marked-attempt-behind-proxy.md) had the same flaw.

A first attempt that was forwarded late also applied the entries that its caller had resent alone, after `Unavailable`.

**Fix.** No `Unknown` exempts a proxied call. An unavailable entry of such a call gets `Unknown` if another entry has a final outcome. The same loads then applied none of 54,287 and 54,640 writes twice.

**Tests.** `TestProxiedBatchWithCurrentTimestampsAppliesOnceInRandomOrderings`, `TestProxiedResendsThatWaitForOneClaimUndoNoLaterWrite`, `TestLateFirstAttemptAfterTheUnknownOfAMarkedResendUndoesNoLaterWrite`, `TestUnavailableEntryBeforeALateProxiedAttemptIsNotRetryable`. Four tests expected a repetition with the same timestamps to apply after one `Unknown`. It has the bytes of a resend, so they now expect one with a new timestamp to apply.

**Cost.** This widens [B51](bug-B51-equal-writes-behind-proxy.md). Behind an HTTP/2 proxy, a repetition with the same current timestamps gets `Unknown` if the write has applied and the row does not show its effect. That lasts until a retry window has had no equal call, or the timestamps are 10 minutes old. An equal Java, C++ or Node write gets `Unknown` for the retry window after a resend.

**Rejected.** Exempting only a call that arrives after the `Unknown` leaves the resend of a lost one.

**Scans.** The same tester's scans got `Unknown` three times. When a gateway is killed during a reply, both proxies can end the stream without trailers, and Python's gRPC library reports that as `Unknown`. The gateway sends no status then.
