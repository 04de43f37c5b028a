# H138: A slow consumer's partition of many regions did not split

Status: fixed.

- **Found by:** independent model tester, review of the fix of [H124](bug-H124-slow-consumer-keeps-idle-positions.md).
- **Symptom:** A consumer stayed 15 s behind its writer, in a partition of 401 regions. Its low watermark stood still, the later regions' changes did not arrive, and after the retention of one minute its newest token gave `FailedPrecondition`. Release 0.4.0 splits that partition at once.
- **Cause:** The gateway split a partition only after a complete batch, which a slow caller never takes. Its cursor joins the unread regions, so each attempt reached one more.
- **Fix:** It also splits after a dropped batch, at the boundaries of that batch's ranges.
- **Test:** `TestPartitionOfManyRegionsSplitsForASlowConsumer`.
- **Cost:** None.
