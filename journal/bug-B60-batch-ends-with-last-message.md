# B60: the end of a Python batch was taken for a resend of a large one

Status: fixed.

**Found by** a model developer, from a lead of the gateway's reviews.

**Symptom.** With no fault, the last entries of a batch got `Unknown` if they equaled those after the 2,000th of an earlier batch.

**Cause.** The fix of [B43](bug-B43-new-batch-taken-for-resend.md) covered only a reply's first message. A resend has other writes before the unread ones only if those had failed.

**Fix.** The record of a message matches only a whole call, unless an earlier write has failed. Since [a reply is one message](bug-L39-resend-to-other-gateway.md), there is no exception.

**Tests.** `TestBatchThatEndsWithTheLastMessageOfAnEarlierBatchIsNoResend`.

**Cost.** None.
