# B3101: the records of changed attributes had no limit between two trims

Status: fixed before its release.

- **Found by:** a model that reviewed the fix of [B98](bug-B98-instant-beyond-attribute-history.md), and reproduced by another.
- **Symptom:** Four callers changed an attribute of 200 kB of a table with a change retention. They stored 107 MiB of records in 10 s, against a limit of 32 MiB.
- **Cause:** The leader applied the limit only every five minutes, and skipped one pass while it expired the records of requests. A trim also lists all records at once.
- **Fix:** The trim has a loop of its own, which also starts after each 8 MiB of new records. 160 s after a burst of about 160 MiB, the metastore used 41 MiB instead of 173.
- **Rejected:** A trim inside the alteration would be an exact limit, but the alteration would wait for one transaction for each deleted record.
- **Cost:** One more listing for each 8 MiB. The records exceed the limit by that much, and by what arrives during a trim.
- **Test:** `TestBurstOfAttributeChangesIsTrimmedBeforeTheInterval`.
