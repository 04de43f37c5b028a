# B73: a region's new owner restored a consumed claim

Status: fixed.

**Found by** an independent model tester, review of the gateway's fixes. The [claims](bug-L39-resend-to-other-gateway.md) caused it, so no release has it.

**Symptom.** A resend to another gateway got `Unknown`. After a move of the region, so did its deliberate repetition.

**Cause.** A new owner ignores the steps of released claims, and a release did not name the claim that it had consumed.

**Fix.** The release names it.

**Test.** `TestConsumedClaimStaysReleasedAtANewOwner`.

**Cost.** None.
