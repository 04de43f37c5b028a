# B1070: `verify --api bigtable` missed a deletion in the change feed

Status: fixed. The check was wrong, not the gateway.

- **Found by:** [the fourth check of 0.6.0](promise-check.md#the-check-of-060-with-joins-expiry-and-evictions), seed 145039.
- **Symptom:** `the feed lacks the write`, for the acknowledged deletion of a column that was already absent.
- **Cause:** 32 s earlier, another caller without cookies had sent an equal deletion and timed out. The gateway took the second for its resend, found its effect in the row, and acknowledged it without a write, as [the manual](../docs/bigtable.md#resends) says. The check expected a change for every acknowledged write.
- **Fix:** Through a gateway, a write needs no change if an equal one preceded it and the feed's own state of the row already has its effect.
- **Second reader:** That exempted every caller of such a run, also the native one and those with cookies or tokens, whose writes the gateway never matches by content. The exemption now needs a write without a request id.
- **Test:** `TestFeedMayLackOnlyARepeatedGatewayWriteThatChangesNothing`.
