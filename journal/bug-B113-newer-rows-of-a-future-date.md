# B113: a range restore counted no newer row after a backward step

Status: fixed.

- **Found by:** independent model tester, operator tools.
- **Symptom:** A range restore replaced a row that had been written after its backup, and reported "0 rows with cells newer than" a time in the future.
- **Cause:** After a backward step, a backup [is dated by its cursor](bug-B100-backups-after-corrected-clocks.md), and the latest state by its watermark. Later writes can have earlier timestamps.
- **Fix:** The command reports only the number of replaced rows if that date is after cluster time, or is that of a backup's cursor.
- **Test:** `TestRangeRestoreReportsNoTimeOfABackupThatIsDatedAhead`.
- **Cost:** Those restores count no newer rows.
