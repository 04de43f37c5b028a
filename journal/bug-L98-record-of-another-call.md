# L98: another call's record acknowledged a resend before its first attempt applied

Status: fixed.

**Found by** an independent model tester, connectors.

**Symptom.** A batch of deletions had lost its reply at one gateway. Later, equal deletions met the fault of [L87](bug-L87-withheld-deletion-is-acknowledged.md) at another, and were resent to the first. 2 to 20 rows vanished in each of three runs.

**Cause.** A resend that matched a record took its id for that of its own first attempt, and checked nothing else.

**Fix.** A matched write succeeds only if no attempt can apply later:

- An unmarked one verifies the claims of other gateways. It ignores those of its own process and of one predecessor in its state directory, whose records it has.
- A marked one stores a resend mark with a current id, which stops a first attempt [as for L90](bug-L90-first-attempt-in-paused-gateway.md).
- Among equal records it takes one whose id may still apply, and gets `Unknown` if another such record remains.

**Tests.** `TestRecordOfAnotherCallAcknowledgesNoUnmarkedResend`, `TestMarkedResendWithTheRecordOfAnotherCallStopsItsFirstAttempt`, `TestResendPrefersTheRecordOfAnAttemptThatMayStillApply`. `TestBalancedResendSucceedsAtTheGatewayOfItsFirstAttempt` guards the other direction.

**Cost.** One more write for a matched resend. Of several equal writes that were running at a crash, only the last resend may succeed. A resend with a claim gets `Unknown` after two restarts of its gateway.
