# B80: after one resend, each batch that deleted and set its row skipped the deletion

Status: fixed.

**Found by** an independent model tester, connectors.

**Symptom.** For the retry window after Java resent a `deleteRow`, 10 of 10 batches got `Unknown` for that deletion, and applied the entry that followed it.

**Cause.** The first fix of [L90](bug-L90-first-attempt-in-paused-gateway.md) logged the skipped entry as a success, so its successor applied and the entry could not be repeated.

**Fix.** The region refuses the entry with a retryable error, and logs nothing. A batch already holds back the successors of such an entry. The gateway's own repetition is removed.

**Tests.** `TestBatchAppliesInOrderAfterTheResendOfAnEqualEntry`.

**Cost.** None.
