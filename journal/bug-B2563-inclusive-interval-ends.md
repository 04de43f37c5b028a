# B2563: regular intervals with inclusive ends were refused in the repeated hour

Status: fixed.

- **Found by:** a model that tested the fix of W2442.
- **Symptom:** Lines such as 02:00:00 to 02:14:59 had "no constant distance", under every flag. No release has it.
- **Cause:** The fix of W2442 required two intervals to adjoin exactly.
- **Fix:** Three evenly spaced lines count too.
- **Rejected:** A tolerance of a second, which misses inclusive minutes and a constant delay.
- **Cost:** None measured.
- **Test:** `TestIntervalsInRepeatedHourKeepTheirLength`.
