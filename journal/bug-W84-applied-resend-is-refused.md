# W84: the resend of an applied write got a definite error

Status: fixed.

**Found by** a model developer, from a lead of the gateway's reviews, in a simulated cluster.

**Symptom.** After a revoked right, a dropped family or full disks, a resend got `PermissionDenied`, `NotFound` or `ResourceExhausted`. Those mean that the write did not apply.

**Cause.** The fixes of [W73](bug-W73-applied-entry-is-refused.md) and [W80](bug-W80-marked-resend-is-refused.md) listed the errors to convert. They also missed a resend that only the region can recognize, by its claim or fingerprint, because a refusal precedes that check.

**Fix.** Every error of a possible resend becomes `Unknown`, and keeps its text. `Unavailable` stays where the next attempt is recognized too. A call with a fingerprint is a possible resend if an equal call is known. A claim that full disks refuse gives `Unknown`. [W85](bug-W85-resend-after-revoked-right.md) remains.

**Tests.** `TestRefusedResendOfAnAppliedWriteGetsUnknown`, which also covers the full disks of W73 and W80, and `TestResendAfterARevokedRightGetsUnknown`. `TestRefusedFirstAttemptKeepsItsStatus` guards the other direction.

**Cost.** Once the disks' reserve is exhausted, each call that needs a claim gets `Unknown` instead of `ResourceExhausted`. A refused marked resend gets `Unknown` even if no attempt has applied.
