# L78: a hold mark was trusted after an owner of an earlier release

Status: fixed.

**Found by** a model developer, from a lead of the gateway's reviews.

**Symptom.** A region went from a new server to one of 0.4.0 and back. A `Set(bigtable.Now())` that was in flight at the second move was acknowledged, and hidden by a native write of its millisecond. Only a test that disables the holds of one owner has shown it.

**Cause.** The old server keeps a [hold mark](bug-B52-move-fails-rounded-write.md) with the request ids, but holds no write.

**Fix.** Before cluster version 3, a new owner continues the holds but treats every earlier timestamp as unheld.

**Tests.** None remains: no such server can join a cluster any more, so the fix and its test were deleted.

**Cost.** Until `upgrade finalize`, a move can cause the `InvalidArgument` of B52.
