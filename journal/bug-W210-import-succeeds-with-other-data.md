# W210: `import` exits with 0 after it has stored other data

Status: fixed.

**Found by** a model audit of the known issues of 0.5.0.

**Symptom.** Three readings of one key under `--timestamp-column` left one version. A file of expired cells left an empty table. A time without a zone was read as UTC, a line of totals doubled a sum, and `_late.csv` in a directory was skipped. `Time (UTC-5)` under `--time-zone Etc/GMT-5` was ten hours wrong. Each had at most a warning.

**Cause.** The importer chose a reading where the input has several, and compared the input with neither the version limit nor a signed offset.

**Fix.** Each is a refusal before the first write, which names its flag; see [the decision](import-refusals.md). Totals are also recognized in the key of a JSON or Parquet record, where pandas leaves them.

**Test.** Those of `refusal_test.go`.

**Cost.** Scripts that relied on a default need a flag, as the changelog lists.
