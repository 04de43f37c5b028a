# W73: an applied entry of a resent batch got `FailedPrecondition`

Status: fixed.

**Found by** an independent model tester, review of the gateway's fixes. The fix of [L79](bug-L79-successor-of-unknown-entry-is-retried.md) caused it, so no release has it.

**Symptom.** A Python batch of 1,901 entries lost its reply, and was resent after 90 s. Its last entry had applied, but got a status that means the opposite.

**Cause.** The row's first entry had an expired id, so the client library abandoned the last. A recognized resend turned only `Unavailable` into `Unknown`, and that error now had another code.

**Fix.** It gets `Unknown`. So does a recognized resend that a full disk refuses.

**Test.** `TestAppliedSuccessorOfAnUnknownResentEntryIsNotRefused`.

**Cost.** None.
