# H128: the measurement of deletions could not be canceled

Status: fixed.

- **Found by:** a model developer, from a lead of an independent model tester.
- **Symptom:** In a test with 100 ms per read and 1,000 deleted rows, the preparation of a move took 23.7 s despite a timeout of 1 s. The stop of a server waits for the same code. It was not shown on separate processes.
- **Cause:** A measurement, also that of a flush, makes hundreds of reads, and never checked its context.
- **Fix:** It checks the context before each row. The next measurement or flush takes over the sample of a canceled one.
- **Test:** `TestMeasurementOfDeletionsEndsWithItsContext`, `TestLargeRowLeavesAtOnceAfterACanceledMeasurement`.
- **Cost:** Two cancellations in a row lost the first sample, which was [B118](bug-B118-lost-sample-of-deletions.md).
