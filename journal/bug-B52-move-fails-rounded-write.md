# B52: a move made Bigtable writes fail with `InvalidArgument`

Status: limit. Since [L2015](bug-L2015-slow-clock-hides-write.md), every current write below a visible server timestamp is refused, also within one millisecond. The region receives the same call from a caller whose write was delayed and from one whose clock is behind, and accepting the second loses a write. The mark remains, so that a new owner's first native writes wait and fail no later write. The rest of this entry describes release 0.6.0.

**Found by** an independent model tester, review of the gateway's fixes. The fix of [L35](bug-L35-rounding-hides-write.md) caused it, so no release has it.

**Symptom.** Native clients and `Set(bigtable.Now())` wrote one column of a `MICROS` table. In 22 moves, 12 writes failed with an error that clients do not retry.

**Cause.** A new owner did not know that its predecessor had held native writes, and did not hold its own first ones. So it refused each rounded write that one of them would hide.

**Fix.** Once a second, the result of a Bigtable write in such a region gets a *hold mark*, with the last timestamp that was not held. It is logged and flushed with the request ids. An owner that finds one continues the holds, and refuses only up to that timestamp.

**Tests.** `TestConcurrentNativeWriteFailsNoRoundedWriteAcrossOwners`; `TestUnheldTimestampOfAMergedRegionHidesNoRoundedWrite` guards the other direction.

**Cost.** 11 bytes a second in the log. Earlier releases store and ignore the mark.

**Limits.** The refusal of L35 still applies for a retry window [after a merge](bug-L64-hold-mark-of-merged-region.md), because a mark may be of only one of the two regions. It also applies to a new owner if the region had no Bigtable write within the retry window, and [before cluster version 3](bug-L78-hold-mark-after-old-owner.md).

**Attempt.** The hold mark, now called a wait mark, was deleted together with the gateway's claims. The first test then failed for a move, a split and a failover. A server of 0.5.0 would also have trusted its own mark after an owner that does not wait, as in L78. So the mark stays as long as the gateway writes to `MICROS` tables.
