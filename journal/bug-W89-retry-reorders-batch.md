# W89: full disks reordered the entries of a Node batch

Status: fixed.

**Found by** an independent model tester, connectors.

**Symptom.** A batch wrote a row and deleted it while the disks were full, and succeeded after space was freed. The row existed.

**Cause.** The write got `ResourceExhausted`, and the deletion applied. The Node client retries that status.

**Fix.** An entry gets no retryable status if a later entry of its row may have applied. It gets `FailedPrecondition`, with the original text.

**Tests.** `TestRefusedEntryWithAnAppliedSuccessorIsNotRetryable`.

**Cost.** The program sees that error.
