# W3181: readings moved by an hour if one occurrence had only empty lines

Status: fixed.

- **Found by:** a model that tried to break the fix of [W3027](bug-W3027-second-register-moves-by-an-hour.md), which caused it.
- **Symptom:** With `--ambiguous-time`, a series that 0.6.0 stored correctly was stored an hour off.
- **Cause:** An occurrence without a value had no column in common with the other, so it counted as a second register.
- **Fix:** If only one occurrence has values, the order of the lines decides, as before.
- **Cost:** None.
- **Test:** Two cases of `TestSecondRegisterIsNoSecondOccurrence`.
