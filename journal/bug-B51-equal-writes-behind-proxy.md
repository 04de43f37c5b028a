# B51: equal writes of one millisecond are taken for resends

Status: fixed.

**Found by** an independent model tester, review of the gateway's fixes. The fix of [L39](bug-L39-resend-to-other-gateway.md) caused it, so no release has it.

**Symptom.** Eight goroutines set one cell to the same value at `bigtable.Now()`, through two gateways or nginx. Without any fault, 3 to 14% of the calls got `Unknown`, and their aggregate inputs did not apply.

**Cause.** Equal calls of one machine and millisecond have one call fingerprint. The second is skipped, and fails unless the row shows its effect.

**Fix.** Call fingerprints are deleted. Each Go or Java call has its own [cookie](bigtable-cookies.md), so equal calls all apply; `TestAttemptsWithOneCookieApplyOnce` checks that. The manual states the limit that remains for a Python batch that repeats one from about its deadline, and `TestResendOfUnreadReplyUndoesNoLaterWrite` asserts it.

The rest of this entry describes release 0.5.0.

**Partial fix.**

- Without an HTTP/2 proxy, the fingerprint includes the `:authority`. A client resends only to the target that it dialed.
- A skipped `SetCell` succeeds if its column has as many newer versions as its family keeps. Applying it would change nothing.
- A call gets no fingerprint if its [claim](bug-L39-resend-to-other-gateway.md) shows that it resends no equal call of another gateway. Through a TCP balancer, 1,432 of 7,734 calls failed before, and none of 3,732 after.

**Tests.** `TestEqualCallsOfOneAddressThroughBalancedGatewaysAllApply`, `TestEqualCallToAnotherTargetIsNoResend`, `TestEqualWriteBeyondTheVersionLimitSucceeds`. The tests of L39 now reach their second gateway under the first one's authority, as a resend does.

**Cost.** A call with a displaced cell reads the table's schema once. An application that itself repeats a call at another address is taken to write twice, as in 0.4.0.

**Remains.** Behind an HTTP/2 proxy, the second call still fails if it has an aggregate input, or if it would undo a write or deletion between the two. Through nginx, that was 1 to 2% of such calls. Since the fix of [L113](bug-L113-proxied-batch-applied-twice.md), so does its repetition with the same timestamps. Without `X-Forwarded-For`, all machines count as one. A Python batch that would undo a write also fails at a second gateway.

Other equal writes are taken for resends too: the repetition of a Python batch from about its deadline on ([L33](bug-L33-resend-to-running-gateway.md), [L51](bug-L51-resend-of-delayed-batch.md)), and behind such a proxy one beside a call that was resent ([L106](bug-L106-late-marked-attempt-behind-proxy.md)), timed out ([B109](bug-B109-timeout-fails-equal-calls.md)) or runs for over 5 s ([B82](bug-B82-limit-fails-equal-writes.md)).

**Why that has no fix.** The proxy, or Python's gRPC library, confirms a reply that it may still lose. The equal call then brings the same bytes as a resend, as in the two runs of L39. `TestEqualWriteOfAnotherProxiedCallerApplies` and `TestResendThroughProxyUndoesNoLaterWrite` demand opposite outcomes for such a call. The gateway chooses the one that loses no data.

**Rejected.** Applying the call, always or shortly after the first, lets a resend undo a write again: the backoff of Google's clients has no lower bound. Acknowledging it would lose an input.
