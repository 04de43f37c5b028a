# H98: a protected copy fell behind after a backward step

Status: fixed.

- **Found by:** a lead of an independent model tester of the fix of [H90](bug-H90-deletions-starve-protected-copy.md).
- **Symptom:** H90's load made the copy lag again once the source's time had stepped back.
- **Cause:** The catch-up ended at cluster time at the latest, which then precedes every change.
- **Fix:** If the deletion's time is in the future, the catch-up ends at each region's last change. It also runs if the watermark has passed the deletion, because each region's change times then stand still at another value.
- **Test:** `TestProtectedCopyCatchesUpAfterABackwardStep`.
- **Cost:** None known.
