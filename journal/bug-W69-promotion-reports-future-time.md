# W69: `table promote` printed a time after missing writes

Status: open. The reported case is fixed. `TestPromotionAfterAnUnseenBackwardStepReportsNoTimeAfterAMissingWrite` shows the limit below, and is expected to fail.

- **Found by:** a lead of an independent model tester, clocks.
- **Symptom:** The source's time was 40 s ahead, and stepped back. The copy lacked the next write, and `promote` reported every change up to 37 s after it.
- **Cause:** It printed the feed's watermark, which does not step back.
- **Fix:** The progress keeps the feed's clock steps, and the reported time precedes one that the watermark has not passed. For a step that `replicate` has not seen, it is also at most the destination's time at the last store of the progress.
- **Test:** `TestPromotionReportsNoTimeAfterAMissingWrite`.
- **Limit:** No copy can know of a step after its last contact with the source. If that goes below the destination's time of the contact, the source dates missing writes before the reported time.
- **Cost:** The time can be earlier than necessary.
