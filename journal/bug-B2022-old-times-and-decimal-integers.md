# B2022: times before 1970 and decimals without a fraction were refused

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** `1965-01-15` failed in a `timestamptz` cell, and `230.0000000000` in a `bigint`.
- **Cause:** Cells used the key's lower limit. Only `.0` was removed, because `12.000` may be thousands.
- **Fix:** Only keys and timestamps have the limit. Any fraction of zeros is removed, except for three zeros in text that may be thousands.
- **Rejected:** Reading `12.000` in CSV as 12.
- **Cost:** None measured.
- **Test:** `TestTimeCells`, `TestTypedNumbersAreExact`.
