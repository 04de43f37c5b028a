# L122: an increment applied after the region had forgotten its repetition

Status: fixed.

**Found by** an independent model tester, review of the fix of [L115](bug-L115-refused-stream-repeats-call.md) with Google's Go client.

**Symptom.** A gateway had an increment, but reached no server. A TCP relay between it and HAProxy hung, and HAProxy lost its connection. The repetition applied at another gateway. When the first reached the servers 90 s later, it applied the increment again. After 20 s it did not. Without the relay, the gateway's connection had ended by then.

**Cause.** A region forgets a released claim after the retry window. So a write with a record first checks that its caller was recently waiting. A conditional write, an append or an increment has no record, and skipped that check.

**Fix.** Such a call makes the check once its claim is open.

**Tests.** `TestFirstAttemptThatReachesItsRegionAfterTheRetryWindowUndoesNoLaterWrite`.

**Cost.** A ping, if the proxy has answered none in the 5 s before the call, or the claim took that long.
