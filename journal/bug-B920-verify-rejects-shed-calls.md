# B920: `verify --cluster` reported violations on an overloaded cluster

Status: fixed.

- **Found by:** [the third check of 0.6.0](promise-check.md#the-check-of-060-with-queries-in-verify), in its first run under a lasting overload.
- **Symptom:** 16 violations of the kind `error`, for rows of batches that got `ErrOverloaded` 0.12 to 0.16 s after their call.
- **Cause:** The recorder required that the client retries until the deadline. Since the admission queues, a call that cannot meet its deadline is shed earlier, as the manual says. One call in 16 has a timeout under 0.5 s.
- **Fix:** A shed call counts as a refusal. On a local cluster, a recent fault must still explain it, and any other early `ErrOverloaded` is still a violation.
- **Second reader:** That fix accepted a call of 35 s that was shed at once, within 30 s of any fault. A shed call must now have lasted 0.5 s or a quarter of its timeout, as the queues require.
- **Test:** `TestOverloadErrorBeforeTheDeadlineNeedsAWaitInASheddingQueue`.
- **A second case:** `TestSeededFaultsBreakNoPromise` failed once on a busy machine, because a scan's timeout of 13 ms ended in a server's queue, before any fault. A timeout needs no fault, so the check was wrong. A shed call is no refusal if its deadline has passed and it lasted under 0.5 s. The check first matched the error's text, because the client dropped the type of a refusal that followed the deadline; it now keeps it. Tests: `TestOnlyAnExpiredShortTimeoutIsNoRefusal`, `TestCallStaysShedWhenTheRefusalFollowsItsDeadline`.
