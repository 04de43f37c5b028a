# W70: applied admin calls returned `Unavailable`

Status: fixed.

**Found by** an independent model tester, clients.

**Symptom.** `CreateBackup`, `RestoreTable` and `UndeleteTable` applied but returned `Unavailable`, in 9 to 32 of 150 calls with a timeout near their duration.

**Cause.** The error of reading the result back was returned as it was.

**Fix.** Every error after the change is `Unknown`, and says that the change was applied.

**Tests.** `TestDeadlineAfterAnAppliedAdminCallGivesUnknown`.

**Cost.** None.
