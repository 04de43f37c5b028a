# W2011: an end time in the repeated hour was refused, and the advised flag stored ends before starts

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** With `--ambiguous-time earlier`, 2 of 6 intervals lasted -30 minutes. A second time in the key, and a `--timestamp-column`, had the same fault.
- **Cause:** Only a line's first time was decided by order. All others took the flag, and a timestamp with the key's text took the key's occurrence even from another column.
- **Fix:** A line is spooled with a row for each choice. Another time is decided if exactly one distance from the first time fits every line of the series, and is the length of adjoining intervals (W2442). Otherwise the flag applies, but not if such lines lie on both sides of the clock change.
- **Rejected:** The order of the column's own values. Two lines with one time of transmission would be read as an hour apart.
- **Cost:** A line with two repeated times is spooled as four rows. Irregular local times on both sides of the change need offsets.
- **Test:** `TestIntervalsInRepeatedHourKeepTheirLength`.
