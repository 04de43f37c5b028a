# L87: a resent deletion was acknowledged before its first attempt applied

Status: fixed.

**Found by** an independent model tester, review of the gateway's fixes.

**Symptom.** 64 Go callers deleted a row and then wrote it, through a TCP balancer. One gateway was paused for 7 s, and the balancer closed only the callers' side of its connections. When it resumed, 1 and 4 acknowledged rows vanished in two runs.

**Cause.** A [claim](bug-L39-resend-to-other-gateway.md) withheld the resend, which succeeded because the row was empty already. Nothing stopped the first attempt.

**Fix.** Such a write succeeds only if each blocking claim was abandoned with definite outcomes. An exception for current timestamps caused [L92](bug-L92-cell-of-another-call-acknowledges-resend.md).

**Tests.** `TestResentDeletionIsNotAcknowledgedBeforeItsFirstAttemptEnds`; `TestResendSucceedsIfItsFirstAttemptHasEnded` guards the other direction.

**Cost.** One more step of the claim. The resend gets `Unknown` if the first gateway is dead or silent, or lost its caller during the write.
