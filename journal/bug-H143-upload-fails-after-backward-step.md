# H143: a move fails an ingestion after a backward step

Status: open. `TestUploadIsRepeatedAfterClusterTimeHasCaughtUp` is expected to fail. No fix was tried.

- **Found by:** a model review of the journal, with a Go test.
- **Symptom:** An upload began just after cluster time had stepped back by 20 s, and its region moved 20 s later. `Ingest` got `ErrInvalid`, although no `clock repair` had run. Release 0.4.0 promises that it goes on through moves.
- **Cause:** The fix of [L61](bug-L61-late-repetition-after-repair.md) cannot rule out a repair from the clocks alone, and a repetition after one would replace a write.
- **Remains:** The mark of [L73](bug-L73-forward-step-hides-clock-repair.md) could decide it, but owners of earlier releases do not raise that.
