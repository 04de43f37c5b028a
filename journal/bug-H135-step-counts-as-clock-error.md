# H135: a step of cluster time held writes for as long as the step

Status: fixed.

- **Found by:** independent model tester, core.
- **Symptom:** The coordinators restarted with clocks that had been set back by 20 minutes, and `clock confirm` followed at once. Regions of a table with a change retention then acknowledged no write and completed no flush for minutes. `status` showed no unavailable region.
- **Cause:** A server had two readings, one from before the confirmation and one from after it. Neither contained its own estimate, because the restart had been a step too. Its error bounds then spanned both readings, and [K22](bug-K22-change-dated-before-its-call.md)'s rule held the next record for 20 minutes. The bounds narrowed with the next reading, but the hold did not.
- **Fix:** If the bounds exceed the longest round trip by over 2 s, the coordinators are in a step. The server then keeps only that round trip around its estimate.
- **Tests:** `TestStepBetweenTwoCoordinatorsIsNoClockError`, and a mutant.
- **Limit:** Two steps that differ by under 2 s can still hold writes for that difference.
