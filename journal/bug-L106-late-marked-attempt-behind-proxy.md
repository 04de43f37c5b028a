# L106: a Java first attempt that reached a proxy after its resend applied again

Status: fixed. Without a timestamp from the caller's clock, it is a case of [L39](bug-L39-resend-to-other-gateway.md).

**Found by** an independent model tester, review of the gateway's fixes.

**Symptom.** With the fault of [L94](bug-L94-late-first-attempt-at-one-gateway.md) in front of nginx or HAProxy, a deleted row reappeared in four of four runs.

**Cause.** The proxy answered the ping, so the gateway took the resend for that of another call.

**Fix.** A proxied marked write that sets a cell with a current timestamp gets `Unknown` if its region remembers any equal resend. After an `Unknown`, that gateway lets a repetition apply.

Another tester showed two more cases with both proxies. A proxy without a forwarding header is now recognized by its `SETTINGS` for Java and Node too. Node reads its clock for each attempt, so its write gets `Unknown` only if the resend follows its earliest current timestamp. That misses an attempt whose clock leads the gateway's by more than the time until its resend.

**Tests.** `TestProxiedFirstAttemptThatFollowsItsMarkedResendUndoesNoLaterWrite`, `TestLateFirstAttemptWithoutForwardingHeaderUndoesNoLaterWrite`. `TestLateProxiedFirstAttemptWithoutCurrentTimestampUndoesNoLaterWrite` is expected to fail.

**Cost.** For the retry window after such a resend, a repetition with the same timestamps gets one `Unknown` at each gateway. So does an equal Node write whose timestamp precedes the resend.

**Rejected.** The same rule for every write would fail all equal increments and deletions for the retry window after each resend. With the exemption, the first of them would end the protection.

The fix of [L113](bug-L113-proxied-batch-applied-twice.md) removed the exemption after an `Unknown`.
