# L75: equal calls through two gateways shared a request id

Status: fixed.

**Found by** a model developer, from a lead of the gateway's reviews.

**Symptom.** Two balanced gateways each got a call with the same current timestamp and an `AddToCell`. Both were acknowledged, and one applied. In simulated time, 6 of 2,500 simultaneous pairs lost an input. The fix of [L39](bug-L39-resend-to-other-gateway.md) caused it, so no release has it.

**Cause.** A call fingerprint leaves a request id its microsecond and eight random bits. The region took the second call for a retry of the first.

**Fix.** A fingerprinted write carries a random 48-bit *call nonce*. The region stores it in the result of the call's first write in each bitmap of ids, so it is logged and flushed. A duplicate with another nonce counts as skipped: it gets `Unknown` unless the row shows its effect.

**Tests.** `TestEqualCallWithTheSameRequestIDIsSkipped` for the region, and `TestEqualCallsOfTwoGatewaysGetDifferentNonces` for the gateway; `TestFingerprintedInputSucceedsAfterALostServerReply` guards the other direction.

**Cost.** 9 bytes in the log and about 57 in memory, for each such single write or 64 entries of a batch. Servers of earlier releases ignore the nonce, so upgrade them before the gateways.

**Rejected.** Counting every duplicate as skipped needs no nonce, but gives `Unknown` to the aggregate inputs in flight at each failover. Counting only the duplicate of a first attempt misses a collision with a retry.
