# W69: `table promote` printed a time after missing writes

Status: open. The reported case is fixed. `TestPromotionAfterAnUnseenBackwardStepReportsNoTimeAfterAMissingWrite` shows the limit below, and is expected to fail.

- **Found by:** a lead of an independent model tester, clocks.
- **Symptom:** The source's time was 40 s ahead, and stepped back. The copy lacked the next write, and `promote` reported every change up to 37 s after it.
- **Cause:** It printed the feed's watermark, which does not step back.
- **Fix:** The progress keeps the feed's clock steps, and the reported time precedes one that the watermark has not passed. For a step that `replicate` has not seen, it is also at most the destination's time at the last store of the progress.
- **Test:** `TestPromotionReportsNoTimeAfterAMissingWrite`.
- **Limit:** No copy can know of a step after its last contact with the source. If that goes below the destination's time of the contact, the source dates missing writes before the reported time.
- **Extent:** Only cluster times are affected. Change times do not step back, so `changes --since` the reported time lists those writes: `TestChangesAfterThePromotionTimeIncludeAWriteAfterAnUnseenBackwardStep`.
- **Failed attempt:** Subtracting 15 minutes, the largest step that cluster time follows by itself, passes the open test. After two steps of 10 minutes the time was still almost 5 minutes late, and `TestPromotionReportsNoTimeAfterAMissingWrite` fails because the time is too early.
- **Why `promote` cannot fix it:** Let it report T in a run whose source stops at the last contact. In a second run the source is cut off at that instant, steps below T, and acknowledges a write. Steps add up, and `clock confirm` allows any size. The destination has the same state in both runs, so it reports T again. Only the source could prevent this, by refusing writes until its time has caught up or by never following a backward step. Both break what [clocks](../docs/clocks.md) promises, and the second would make a wrong time permanent.
- **Cost:** The time can be earlier than necessary.
