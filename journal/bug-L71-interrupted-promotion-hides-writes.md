# L71: an interrupted promotion hid later writes

Status: fixed.

- **Found by:** a lead of an independent model tester, clocks.
- **Symptom:** The source's time was ahead, and `replicate` copied a write during `table promote`, which then was interrupted. The table accepted a put and did not return it. A second `promote` changed nothing.
- **Cause:** The last advance of the clocks followed the change that made the table writable.
- **Fix:** The promotion first takes the writer token, then advances the clocks, and makes the table writable only if it still has that token. Without a progress, it takes the bound of [L62](bug-L62-restored-copy-hides-writes.md).
- **Under a leader of 0.4.0:** It ignored the token of a promotion, so a `replicate` that started meanwhile still hid a write, as real nodes of 0.4.0 showed. That leader does check the token of an alteration that sets a family, so the promotion sets one to its current limits.
- **Tests:** `TestPromotionSetsAFamilyAndChangesNone`, `TestInterruptedPromotionHidesNoWrite`, `TestPromotionFailsAfterALaterProcessHasReplacedItsToken`, `TestPromotionWithoutProgressHidesNoWrite`.
- **Cost:** One more alteration. A promotion that fails has ended `replicate`; the same command resumes.
