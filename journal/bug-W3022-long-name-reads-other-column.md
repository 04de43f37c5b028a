# W3022: a name of over 63 bytes read another column

Status: fixed.

- **Found by:** a model that tested the connectors. The fix of [W2002](bug-W2002-parser-loses-input.md) caused it.
- **Symptom:** SQL returned the column whose name was the first 63 bytes of the requested one.
- **Cause:** The new scanner truncated names as PostgreSQL does, but stored names are not truncated.
- **Fix:** Such a name is refused, as in 0.6.0.
- **Cost:** None.
- **Test:** Two lines of `testdata/refused.sql`.
