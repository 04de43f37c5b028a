# W2012: a local time beside a UTC column was refused, and the advised flag shifted it

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** `received_utc` contradicted `--time-zone`, and `--force-time-zone` read it as local.
- **Cause:** One parser served all columns of a file.
- **Fix:** Each column has a parser. One whose name says only UTC ignores `--time-zone` if the input has another time column to which that can apply.
- **Rejected:** Reading every offset in a name as the column's zone. `Time (UTC+1)` often names a zone with daylight saving.
- **Cost:** The order of day and month, and the check of ten digits, are now per column.
- **Test:** `TestTimeCells`.
