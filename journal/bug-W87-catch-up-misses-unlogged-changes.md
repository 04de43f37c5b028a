# W87: `CatchUp` missed a restored snapshot and a dropped family

Status: fixed.

- **Found by:** a lead of an independent model tester.
- **Symptom:** On HBase 2.6.4 the job succeeded, and left 1,006 rows different after `restore_snapshot`, and all 20,100 after a family was dropped and added again.
- **Cause:** Neither logs a row.
- **Fix:** The job refuses a source whose state in `hbase:meta` is newer than SINCE. It also fails if a region has opened or closed since without a family in which the target has cells.
- **Test:** `peers/hbase/check-migration`.
- **Cost:** A table that was only disabled and enabled needs the flag that the error names. A family that was added after SINCE can be refused once the target has its cells. Unlike the search for rows, these checks allow for no difference between clocks.
