# B310: a batch on a large row waited for one sync per entry

Status: fixed.

- **Found by:** an independent model tester, under load.
- **Symptom:** A batch of 2,000 additions to one row became many times slower once the row had about 17,000 cells.
- **Cause:** A read-modify-write of a row above 256 KiB is deferred, and reads the row without the region's mutex. An entry may only follow an entry of its row that is in the log. For a deferred one the batch could not see that moment, so it waited for the acknowledgment.
- **Fix:** The region reports when a deferred write is logged or refused (`RowWrite.DeferredOutcome`).
- **Test:** `TestRepeatedLargeRowSharesLogSyncs`: 200 appends took 404 ms of simulated time, and now under 100.
