# L111: a proxied resend applied twice after a timeout or a cancellation

Status: fixed.

**Found by** an independent model tester, load through nginx and HAProxy.

**Symptom.** A Python batch with current timestamps waited for a server, and the client's connection to the proxy was closed. The resend succeeded, and an entry applied twice.

**Cause.** Every `Unknown` let the next equal call apply [without a fingerprint](bug-L104-proxied-resend-beside-running-attempt.md), even that of a canceled call. The exemption of [L106](bug-L106-late-marked-attempt-behind-proxy.md) had the same mistake.

**Fix.** A call that was canceled or has timed out exempts nothing. An unmarked call does so only if it matched an equal write.

**Tests.** `TestProxiedResendAfterATimeoutUndoesNoLaterWrite`, `TestLateFirstAttemptAfterATimedOutResendUndoesNoLaterWrite`.

**Cost.** After such a call, a repetition with the same timestamps can get one more `Unknown`.

The fix of [L113](bug-L113-proxied-batch-applied-twice.md) removed the exemption after an `Unknown`.
