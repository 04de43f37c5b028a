# L102: another call's record kept a Java resend from storing its mark

Status: fixed.

**Found by** an independent model tester, connectors.

**Symptom.** A deletion had lost its reply at one gateway. An equal one later reached a paused gateway, and was resent to the first. The paused gateway then deleted a later write, in three of three runs.

**Cause.** The resend had the id of the old record, which the region answered as a duplicate.

**Fix.** That of [L98](bug-L98-record-of-another-call.md).

**Tests.** `TestMarkedResendWithTheRecordOfAnotherCallStopsItsFirstAttempt`.

**Cost.** That of L98.
