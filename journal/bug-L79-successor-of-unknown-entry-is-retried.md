# L79: a client retried the successor of an unknown entry

Status: fixed.

**Found by** an independent model tester, clients.

**Symptom.** A batch set a row and, 1,000 entries later, deleted it. The set was delayed beyond the deadline. Python's client retried the deletion, and the set then restored the row.

**Cause.** The deletion had both `ErrUnresolvedRow` and the deadline's error, which gave `Unavailable`.

**Fix.** `ErrUnresolvedRow` gives `FailedPrecondition`, which no client retries.

**Tests.** `TestSuccessorOfAnUnknownEntryIsNotRetryable`. `TestUnknownOutcomePrecedesDeadline` had expected the retryable code.

**Cost.** None.
