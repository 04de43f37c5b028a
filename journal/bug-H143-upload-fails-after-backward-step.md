# H143: a move fails an ingestion after a backward step

Status: fixed.

- **Found by:** a model review of the journal, with a Go test.
- **Symptom:** An upload began just after cluster time had stepped back by 20 s, and its region moved 20 s later. `Ingest` got `ErrInvalid`, although no `clock repair` had run. Release 0.4.0 promises that it goes on through moves.
- **Cause:** The fix of [L61](bug-L61-late-repetition-after-repair.md) cannot rule out a repair from the clocks alone, and a repetition after one would replace a write.
- **Fix:** Every server that can run beside this release raises the mark of [L73](bug-L73-forward-step-hides-clock-repair.md), which decides it. The upload's age and the guess are deleted.
- **Tests:** `TestUploadIsRepeatedAfterClusterTimeHasCaughtUp`; `TestClockRepairEndsAnUpload` guards the other direction.
