# W3024: a date began an hour early where daylight saving skips midnight

Status: fixed.

- **Found by:** a model that tested the connectors. 0.6.0 has it too.
- **Symptom:** With `--time-zone America/Santiago`, `aggregate --key-until 2026-09-06` omitted the last hour of the day before.
- **Cause:** Go's parser may resolve a skipped time in either offset.
- **Fix:** A date is the first time of that local day. No other code parses a time in a zone with that function.
- **Cost:** None.
- **Test:** `TestDateOfAKeyTimeIsTheStartOfItsLocalDay`.
