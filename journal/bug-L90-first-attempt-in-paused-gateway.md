# L90: a paused gateway applied a first attempt after its resend

Status: fixed.

**Found by** an independent model tester, review of the gateway's fixes. The two later cases by a model developer, with a clock that pauses a simulated gateway.

**Symptom.** With the Java client and the fault of [L87](bug-L87-withheld-deletion-is-acknowledged.md), 10 and 16 acknowledged rows vanished in two runs. After the first fix, a deleted row still reappeared if the pause followed that fix's ping, or, with any client, exceeded the retry window.

**Cause.** [L37](bug-L37-marked-resend-across-gateways.md) ordered attempts by the issue times of their ids. A gateway that reads a call late, or pauses, issues its id after the resend's. After the retry window, the region has forgotten the resend, and accepts that current id.

**Fix.**

- A region refuses a marked first attempt if it remembers an equal resend of any issue time, and returns a *resend version*, which each further resend changes. The gateway then pings the caller. One that still waits has not resent this call, so the gateway sends the write again, on the condition that the version is unchanged. No clocks are compared.
- A gateway sends an id only if the caller was waiting within 5 s before its issue, as an acknowledged ping shows. The check follows the issue, so a later pause makes the id old. The region refuses a delayed marked attempt within 10 s of the oldest time that it remembers, and any older id.

**Tests.** `TestFirstAttemptThatReachesItsGatewayAfterItsResendUndoesNoLaterWrite`, `TestDelayedAttemptIsNotAdmittedAfterItsResendIsForgotten`, and `paused_gateway_test.go`.

**Cost.** For the retry window after a resend, an equal write takes a ping and a second write. Servers of earlier releases ignore the flag. A write on a connection that was idle for 5 s takes one more round trip to its caller.

**Cost for a blocked Node program.** Node drops its connection when its event loop leaves a keepalive acknowledgment unread for 10 s. Release 0.4.0 has replied by then, but the ping delays the reply, so the client resends. With four blocks of 6 s, 9 of 12 inserts got `Unknown`, against 0 of 12.
