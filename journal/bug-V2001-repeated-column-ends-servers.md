# V2001: a Select that repeated a column ended every server in turn

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A client with the read right grouped by one text column 2,040 times. With a value of 1 MiB, each owner ran out of memory, and its successor got the next request.
- **Cause:** The merge charges for the stored row. The reducer copied each group key, column and maximum into its result without a charge, and checked only 56 MiB, afterwards.
- **Fix:** `reserveResultBytes` precedes every encoding of results. It applies the budget's limit for a row, and raises the request's charge to four copies of the results. Pages of ordinary size are not charged, as before.
- **Rejected:** Refusing repeated columns in `Validate`. Aggregates with different filters repeat a column legitimately, and amplify it just as much.
- **Test:** `TestResultThatRepeatsAColumnIsLimitedByTheBudget`, for columns, group keys and maxima. The script's servers now peak at 69 MiB.
