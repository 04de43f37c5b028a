# W2442: one neighbouring line decided an end time, against `--ambiguous-time`

Status: fixed.

- **Found by:** a model that tested the fixes of import.
- **Symptom:** A session of 30 minutes made the next one, of 90, last 30 minutes too. No release has it.
- **Cause:** The fix of W2011 took two lines of one length for a series of intervals.
- **Fix:** The distance counts only if it is zero, or if three lines have it and two of them adjoin.
- **Rejected:** Preferring the flag, which is wrong for half of a regular series. Comparing all lines of the file, which needs memory for each series.
- **Cost:** A series of two lines needs the flag or offsets.
- **Test:** `TestIntervalsInRepeatedHourKeepTheirLength`.
