# H108: a count of large rows timed out while memory was short

Status: fixed.

- **Found by:** a model developer, from a model tester's lead.
- **Symptom:** In an in-process cluster with memory for one row of 512 KiB at a time, a scan of 20 succeeded and their count timed out. On real servers, a count of 30 rows of 2 MiB beside 400 scanning clients took 16 s in one run and over 20 s in another.
- **Cause:** A page of a count, or of a narrow selection, loads up to 8 MiB of large rows but stays small. The fix of [H86](bug-H86-scans-discard-their-pages.md) ends only a page of 4 KiB early, so this one was discarded when its next row found no memory.
- **Fix:** A page that has loaded a wide row ends if there is no memory for another.
- **Test:** `TestCountOfLargeRowsEndsItsPagesEarlyWhileMemoryIsExhausted`.
- **Cost:** On a busy server, such a count takes more round trips.
