# B57: `import` refuses two valid inputs, and no flag resolves them

Status: fixed.

**Found by** an independent model tester, review of the import fixes.

**Symptom.** With the whole `--key` in directory names, a title above the CSV header is refused, also with `--delimiter`. A column `utc_to_est` refuses `--time-zone`. 0.4.0 imports both. Without `--time-zone`, both releases read that column as UTC.

**Cause.** The fix of W60 cannot tell a title from a header of one column above a malformed line. That of W64 reads `est` beside `utc` as "estimated".

**Fix.** Both inputs are ambiguous, so each error names a flag that decides: `--header-line` and `--force-time-zone`. A name that may mean a conversion from UTC, such as `utc_to_berlin` or `time_utc_est`, is refused without `--time-zone`. `utc_to_est` is a local time, as `utc_to_cet` is.

**Test.** `TestTitleIsSkippedIfKeyIsOnlyInDirectoryNames`, `TestHeaderLineSelectsHeader`, `TestColumnNameWithConversionFromUTC`. The first expected `--delimiter` to skip the title, which would guess as before W60, and now passes `--header-line`.

**Cost.** Two flags.
