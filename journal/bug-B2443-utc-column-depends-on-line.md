# B2443: a JSON line without its local time made the UTC column follow `--time-zone`

Status: fixed.

- **Found by:** a model that tested the fixes of import.
- **Symptom:** The line was refused, and both advised flags stored wrong times.
- **Cause:** The fix of W2012 looked for another time column in each line's names.
- **Fix:** For JSON, the schema's time columns count too.
- **Rejected:** Deciding at the end of the file, after the keys are built. Accepting `key,kwh,extra` without a flag, which was reported with it: `extra` may be the misnamed part of the key, as in L2003.
- **Cost:** Such JSON without any local time is read in UTC although `--time-zone` differs.
- **Test:** `TestTimeCells`.
