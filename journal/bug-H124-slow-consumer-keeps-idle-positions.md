# H124: A change stream's watermark stood still while its consumer was behind

Status: fixed.

- **Found by:** independent model tester, clients. The fix of [H122](bug-H122-stream-token-after-declaration.md) caused it.
- **Symptom:** A consumer stayed 15 s behind its writer, in a partition with an idle region. Its low watermark never advanced. After the retention of one minute, its newest token gave `FailedPrecondition`.
- **Cause:** Only the last token of a batch advanced the ranges without a sent change. The gateway drops a batch that its caller has not taken in 250 ms, so a slow caller never got that token.
- **Fix:** Before a batch is sent, each range advances to its first change in it, or else to the batch's end. Neither time is among those that a region refuses after a `declare-gone`.
- **Tests:** `TestSlowConsumerAdvancesItsWatermarkBesideIdleRegions`, `TestCursorBeforeABatchSkipsOnlyTimesWithoutChanges`.
- **Cost:** None.
