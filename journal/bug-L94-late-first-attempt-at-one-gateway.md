# L94: a first attempt that reached one gateway after its resend applied again

Status: fixed.

**Found by** an independent model tester, connectors.

**Symptom.** A TCP proxy delayed the bytes of a Go client's write, and closed the caller's side. The resend and a deletion succeeded. Then the bytes arrived, and 10 of 10 deleted rows reappeared.

**Cause.** The resend's record was confirmed and deleted, so the first attempt looked like a deliberate repetition. Only an equal call of another gateway made the gateway ping the caller.

**Fix.** It also pings if an equal write may have arrived on another connection since the caller began this call. A fixed table of 65,536 slots has the arrival times.

**Tests.** `TestFirstAttemptThatFollowsItsResendAtOneGatewayUndoesNoLaterWrite`.

**Cost.** 1.5 MiB. Such a write takes a round trip to its caller. So does one that shares a slot, as most concurrent large batches of several connections do.
