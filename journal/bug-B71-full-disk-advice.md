# B71: status advised only deletions for a full disk

Status: fixed.

**Found by** an independent model tester, from the code.

**Symptom.** With an exhausted reserve, deletions fail, but the advice listed nothing else.

**Cause.** The text assumed a free reserve.

**Fix.** It first names what always works, and then the condition for deletions.

**Test.** `TestSummaryNamesStateCauseAndAction`.
