# W2227: one `ReadRows` call continued in a table that was created again

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A paused read ended with OK after 26,321 rows of the old table and 73,679 of the new one, or after too few if that was empty.
- **Cause:** The call starts a new native read after each pause, and found the table by its name.
- **Fix:** The fix of [W2018](bug-W2018-resend-reaches-recreated-table.md) binds the call to the table of its first row. It now ends with `NotFound`.
- **Rejected:** Looking the table up before each read, which needs a coordinator.
- **Cost:** An atomic load for each row and request.
- **Test:** `TestPausedReadContinuesInNoLaterTableWithTheSameName`.
