# L59: the resend of a delayed Python `MutateRow` applied twice

Status: fixed.

**Found by** an independent model tester, review of fixes.

**Symptom.** A gateway paused for 2 s before it read the calls, and their caller then paused beyond its attempt timeout of 3 s. In 36 trials, 18 deleted rows came back.

**Cause.** The resumed caller acknowledged the ping and also failed the call by its timer. The gateway took that for a confirmation, because its own deadline was late by the request's delay. [L51](bug-L51-resend-of-delayed-batch.md) had corrected this only for `MutateRows`.

**Fix.** For gRPC's C library, only an acknowledgment before the earliest possible deadline confirms a `MutateRow` that the caller would resend.

**Tests.** `TestLateConfirmationOfDelayedWriteKeepsItsRecord`; `TestRepeatedWriteWithShortTimeoutAppliesAfterAnIdlePeriod` guards the other direction.

**Cost.** Such a connection is pinged at a quarter of its shortest timeout, at most 20 times a second. A write can leave a record without a fault if its timeout is under about 100 ms, or is the connection's first under 600 ms. A deliberate repetition can then get one `Unknown`.

**The Node client is not affected.** It resends nothing after its timeout. With version 6.5.1, none of 42 delayed writes applied twice.
