# W2013: `--timestamp-column` left the schema's column NULL or stale

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A new reading stood beside the previous month's `read_at`.
- **Cause:** A field of the key or the timestamp never became a cell.
- **Fix:** It also becomes a cell if the schema declares it as one.
- **Rejected:** A refusal. The manual advises this flag.
- **Cost:** None measured.
- **Test:** `TestTimeCells`, `TestKeyOfTypedInput`.
