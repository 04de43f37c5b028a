# W69: `table promote` printed a time after missing writes

Status: fixed.

- **Found by:** a lead of an independent model tester, clocks.
- **Symptom:** The source's time was 40 s ahead, and stepped back. The copy lacked the next write, and `promote` reported every change up to 37 s after it.
- **Cause:** It printed the feed's watermark, which does not step back.
- **First fix, since deleted:** The progress kept the feed's clock steps, and the reported time preceded them and the destination's time of the last contact.
- **Why that was incomplete:** No copy can know of a step after its last contact with the source.
- **Fix:** Change times do not step back, so the watermark is right as a position in the feed. `promote` prints it in a `changes --since` command, and claims no cluster time.
- **Test:** `TestChangesAfterThePromotionTimeIncludeAWriteAfterABackwardStep`, and the output in the tests of the command.
- **Failed attempt:** Subtracting 15 minutes, the largest step that cluster time follows by itself, passes the open test. After two steps of 10 minutes the time was still almost 5 minutes late, and without steps it was too early.
- **Why `promote` can print no cluster time:** Let it report T in a run whose source stops at the last contact. In a second run the source is cut off at that instant, steps below T, and acknowledges a write. Steps add up, and `clock confirm` allows any size. The destination has the same state in both runs, so it reports T again. Only the source could prevent this, by refusing writes until its time has caught up or by never following a backward step. Both break what [clocks](../docs/clocks.md) promises, and the second would make a wrong time permanent.
