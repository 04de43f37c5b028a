# L3025: `import --on-duplicate last` kept an earlier line that had a time in the repeated hour

Status: fixed

- **Found by:** a model that tested the fixes after 0.6.0.
- **Symptom:** A file had a reading with a local time in the repeated hour, and its correction further down without one. The import succeeded, and stored the first value. In 0.6.0 that needed the time of the key; after [W2011](bug-W2011-time-cell-in-repeated-hour.md), any time cell.
- **Cause:** Such lines are added to the temporary file after all others of their input, once their series has decided the hour. That file kept the records of one key in the order in which they were added.
- **Fix:** It orders them by file and line, within a run and between runs.
- **Rejected:** Deferring every later line of such a key would need the keys in memory.
- **Cost:** One more comparison for equal keys. The digest of an input changes only under `--on-duplicate last`, for a key whose lines were out of order. Its interrupted `--bulk` import of 0.6.0 is then refused.
- **Test:** `TestLastLineOfACellWins`, `TestRecordsOfOneKeyAreOrderedByOriginAndThenAsAdded`.
