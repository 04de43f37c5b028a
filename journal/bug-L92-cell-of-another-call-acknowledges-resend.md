# L92: another call's cell acknowledged a resend before its first attempt applied

Status: fixed.

**Found by** an independent model tester, review of the fix of L87.

**Symptom.** 200 Go callers each deleted a column and set `updated` in one call, and then wrote that column. A second client set `updated` too. With the fault of [L87](bug-L87-withheld-deletion-is-acknowledged.md), 1 to 68 acknowledged cells vanished in each of five runs.

**Cause.** That fix took the effect of a write with a current timestamp as proof that its first attempt had applied. But the row also shows the effect if a newer version displaces the cell, or if another call has written the same cell, as with timestamps in whole minutes.

**Fix.** The exception is removed: every write that a claim withholds succeeds only if each blocking claim was abandoned with definite outcomes.

**Test.** `TestCellOfAnotherCallAcknowledgesNoResend`. `TestSuccessOfAnEqualCallKeepsTheClaimOfALostReply` now uses an abandoned claim, since no call succeeds beside an open one, and `TestResendSucceedsIfItsFirstAttemptHasEnded` requires success after an abandoned claim, with and without a current timestamp.

**Cost.** The cost of L87 now applies to writes with a current timestamp too.
