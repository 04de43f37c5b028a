# L2005: a resumed import left rows with a future cell unchanged

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** It reported every row, and 93 to 100 of 100 such rows kept their old value.
- **Cause:** It passed the first run's timestamp explicitly, so the server did not raise it above a future cell.
- **Fix:** The checkpoint has each region's highest stored timestamp. A remaining cell with a stored version between the region's clock and that bound is refused. So is one with its own timestamp and another stored value, which may be a correction.
- **Rejected:** Raising the cell above that version. Once its time has passed, nothing tells it from a later write.
- **Cost:** A resumed run scans those timestamps of the remaining key ranges, if there are any.
- **Test:** `TestResumeRefusesVersionThatMayPrecedeTheImport`.
