# L71: an interrupted promotion hid later writes

Status: not reproduced since the fix. The code still allows the narrower case in the [known issues](../README.md#known-issues).

- **Found by:** a lead of an independent model tester, clocks.
- **Symptom:** The source's time was ahead, and `replicate` copied a write during `table promote`, which then was interrupted. The table accepted a put and did not return it. A second `promote` changed nothing.
- **Cause:** The last advance of the clocks followed the change that made the table writable.
- **Fix:** The promotion first takes the writer token, then advances the clocks, and makes the table writable only if it still has that token. Without a progress, it takes the bound of [L62](bug-L62-restored-copy-hides-writes.md).
- **Tests:** `TestInterruptedPromotionHidesNoWrite`, `TestPromotionFailsAfterALaterProcessHasReplacedItsToken`, `TestPromotionWithoutProgressHidesNoWrite`.
- **Limit:** A leader of 0.4.0 does not check the token, so there the bug remains if a `replicate` also starts within the promotion.
- **Cost:** One more alteration. A promotion that fails has ended `replicate`; the same command resumes.
