# H1004: `check-stop` waited for every eviction to be undone

Status: fixed. The fix has not run on those machines.

- **Found by:** the logs of 60 machines with 8,000 regions of 40 MB and 4,000 clients, at db6ba24d. Their hosts withheld 40 to 80% of some machines' time.
- **Symptom:** A rolling restart never began. For 130 s, regions had yet to return to one server or another.
- **Cause:** The check waited for every return, and among 60 such machines one is always pending.
- **Fix:** The regions of a process that has been readmitted after an eviction count only on an owner with over 1.5 times the mean count. Returns after a restart or a failure count as before, and so do files with under three copies.
- **Test:** `TestStopDoesNotWaitForTheCopiesOfAnEvictedServer`.
- **Limit:** A new leader knows of no readmission, and waits for those returns.
