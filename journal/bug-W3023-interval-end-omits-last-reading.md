# W3023: a month's total by interval ends lacked its last reading

Status: fixed.

- **Found by:** a model that tested the connectors. 0.6.0 has it too.
- **Symptom:** `aggregate --interval-end --key-since 2026-02-01 --key-until 2026-03-01` counted 2,687 of February's 2,688 readings, and one of January.
- **Cause:** The groups counted midnight in the day before, and the bounds in the day after.
- **Fix:** With that flag, a date begins a microsecond after its midnight.
- **Rejected:** Moving a bound with a time too, or the Go client's `KeyTimes`. A script that works around this with `00:15` would lose a reading.
- **Cost:** None.
- **Test:** `TestDateOfAKeyTimeIsTheStartOfItsLocalDay`, and a command of `TestClientCommandsOverTLS`.
