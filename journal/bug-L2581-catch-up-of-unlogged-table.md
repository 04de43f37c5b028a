# L2581: `CatchUp` succeeded on a table whose writes skip HBase's log

Status: fixed for a table's `DURABILITY`. A single write with `SKIP_WAL` leaves no trace.

- **Found by:** a model that read the manual of 0.6.0.
- **Symptom,** by reading: the job exited with 0, and copied none of the changed rows.
- **Cause:** It finds changed rows in the logs, and did not check whether the table writes to them.
- **Fix:** It refuses a source with `DURABILITY=SKIP_WAL`. It already refused a bulk load. `InitialCopy` and `CompareTables` read the table itself, and accept both.
- **The rest:** A write that chooses `SKIP_WAL` itself has no log record, and may have any timestamp. Only reading every row finds it, which `CompareTables` does.
- **Test:** `MigrationTest.refusesSourceThatSkipsTheLog`.
