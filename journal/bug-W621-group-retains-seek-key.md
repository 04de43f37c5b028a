# W621: after a schema change, a range of key times missed rows

Status: fixed.

- **Found by:** the recorder of [the second check of 0.6.0](promise-check.md#the-check-of-060-under-overload), on real processes, in its first run that changed a TTL under SQL queries.
- **Symptom:** After `table alter` had changed a limit, and until the compaction that follows, queries that skip keys omitted rows or returned overwritten values. That was 11 wrong rows and totals in 495 queries, beside 16 changes. It needs no fault.
- **Cause:** The files that precede a schema change are one source, with a merge of its own, which opens each file only when it is needed. It kept the key of its last seek for that. Since c7700c5d a reducer supplies that key, and overwrites it with the end of the selected range, so a file that was opened later began after its rows. The test's reducer never reused that memory.
- **Fix:** The group copies the key.
- **Test:** `TestSeekingScanReadsEveryFileOfAGroup`. The reducer of `TestSeriesMatchModel` now overwrites its key too, which fails several of its seeds without the fix.
