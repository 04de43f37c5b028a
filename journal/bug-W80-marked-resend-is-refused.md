# W80: another gateway refused an applied entry of a marked resend

Status: fixed.

**Found by** an independent model tester, review of the fix of W73.

**Symptom.** A batch of 1,901 entries applied, and was resent with Java's header to another gateway while the servers were paused. The second entry of a row got `FailedPrecondition`, which means that it did not apply.

**Cause.** The fix of [W73](bug-W73-applied-entry-is-refused.md) covered only a resend that matches a record or a claim.

**Fix.** It covers each marked resend too. `Unavailable` stays, so that the client goes on retrying.

**Test.** `TestAppliedEntryOfAMarkedResendIsNotRefusedWithoutARecord`.

**Cost.** A marked resend that a full disk refuses gets `Unknown`, even if no attempt has applied.
