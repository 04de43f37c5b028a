# H52: a leader's crash during a rejoin needed an operator

Status: fixed.

**Found by** an independent model tester, coordinators.

**Symptom.** A paused coordinator resumed, and the leader crashed between its admission and its promotion. The other two waited.

**Cause.** The process forgot at its admission that it had written its own log.

**Fix.** After a failed join it is intact again, without a proof. If the learner had no verified database, it cannot have voted, and the earlier log and its blocks apply unchanged. Otherwise the learner's log applies, and the process blocks for a new lease, since it may have been promoted unawares. In the model, the first case is a dropped proof, and the second an admission.

**Tests.** `TestFailedRejoinKeepsAMemberIntact`.

**Limit.** In the second case, which lasts milliseconds, the recovery takes [up to 3 s more](bug-H145-slow-recovery-after-rejoin.md) than the usual 22 s.
