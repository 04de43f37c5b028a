# L90: a paused gateway applied Java's first attempt after its resend

Status: not reproduced since the fix. The code still allows the narrower case in the [known issues](../README.md#known-issues).

**Found by** an independent model tester, review of the gateway's fixes.

**Symptom.** With the Java client and the fault of [L87](bug-L87-withheld-deletion-is-acknowledged.md), 10 and 16 acknowledged rows vanished in two runs.

**Cause.** [L37](bug-L37-marked-resend-across-gateways.md) ordered attempts by the issue times of their ids. A gateway that reads a call late issues its id after the resend's.

**Fix.** A region skips a marked first attempt if it remembers an equal resend of any issue time. The gateway then pings the caller. One that still waits has not resent this call, so the gateway sends the write again.

**Test.** `TestFirstAttemptThatReachesItsGatewayAfterItsResendUndoesNoLaterWrite`.

**Cost.** For the retry window after a resend, an equal write takes a ping and a second write. It is not sent again if a later entry of its batch has changed the same row, and then gets `Unknown` unless the row shows its effect. Servers of earlier releases ignore the flag.

**Limit.** That second write has only the protection of L37. It misses a pause between the ping and the write's id.
