# W81: `--time-zone` shifted a column that was converted to UTC

Status: fixed.

**Found by** an independent model tester, review of the import fixes.

**Symptom.** With `--time-zone Europe/Berlin`, the keys from a column `cet_to_utc` were an hour early.

**Cause.** A local zone anywhere in the name outranked UTC.

**Fix.** A zone before `to`, `as` or `in` UTC does not count, so the column refuses another zone, as `received_utc` does.

**Test.** `TestColumnNameWithConversionToUTC`.

**Cost.** Local times in such a column need `--force-time-zone`.
