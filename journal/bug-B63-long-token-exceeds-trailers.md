# B63: a stream with long keys could not pass a range deletion

Status: fixed.

**Found by** an independent model tester, clients.

**Symptom.** With 16 regions and boundaries of 1,000 bytes, Python got `Internal` in place of the error with the continuing token.

**Cause.** The token has every boundary, and clients limit trailers to 8 KiB.

**Fix.** If the message would exceed 7 KiB, the partition is split in halves. Once it has one position, the message abbreviates the keys, and its token has a hash of the partition in place of them.

**Tests.** `TestRangeDeletionWithLongKeysHasAShortStatus`.

**Cost.** That token works only with its own partition, and not on a gateway of 0.4.0.
