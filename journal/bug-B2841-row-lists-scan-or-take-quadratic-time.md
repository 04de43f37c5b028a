# B2841: a list of keys still scanned a whole table, or took quadratic time

Status: fixed

- **Found by:** a model that ran other spellings of [B2013](bug-B2013-lists-of-keys-scan-or-fail.md) on 3 million meters.
- **Symptom:** `(meter_id, time) IN (VALUES …)` or with a subquery read all readings. With a plain list, a join read all meters, and 20,000 keys took 19 s.
- **Cause:** Only a disjunction gave key ranges, and a join passed on only conditions on its key alone. The gateway compared each row with each alternative.
- **Fix:** A sorted list of rows gives key ranges when the scan starts. A plain list of over 200 constant rows becomes such a list. A join passes on what a list implies for its key.
- **Measured** once each, before and after: 500 keys as `VALUES` 4.0 and 0.01 s; 500 keys with a join 2.2 and 0.03 s; 5,000 keys 1.1 and 0.19 s; 20,000 keys 18.8 and 0.84 s.
- **Limit:** Over 32,768 rows select only by their first key part. Alternatives that are written with `OR` are still compared one by one. `EXISTS` over a list, and a join with `numeric` ids, read the whole table.
- **Test:** `TestDisjunctionsReadOnlyTheirKeys`, `TestLongListOfRowsIsSearched` and `TestLongListsOfRowsEqualPostgres`.
