# B118: deleted large rows stayed after two canceled measurements

Status: fixed.

- **Found by:** a model review of the journal; reproduced in the engine by a model developer, but not on separate processes.
- **Symptom:** A row of a fifth of its region was deleted, and three pauses of writes were canceled while they read the files. The row was not purged.
- **Cause:** A measurement took over the sample of a [canceled one](bug-H128-measurement-ignores-cancellation.md), but stored only its own for the next.
- **Fix:** A measurement finishes the canceled sample and stores its result, before it takes the next one.
- **Rejected:** A list of canceled samples has no bound.
- **Cost:** The measurement after a canceled one may sample the stored bytes twice.
- **Test:** `TestLargeRowLeavesAtOnceAfterSeveralCanceledMeasurements`, `TestDeletedFifthOfARegionIsPurgedAtOnce`.
