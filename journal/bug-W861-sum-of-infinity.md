# W861: a sum over a stored Infinity was an error

Status: fixed.

- **Found by:** the comparison with PostgreSQL.
- **Symptom:** `sum` and `avg` of a `double precision` that holds `Infinity` failed with 22003 if the servers computed them.
- **Cause:** A partial sum did not tell an overflow, which is an error, from an infinite value.
- **Fix:** An overflow of two finite parts yields `aggregate.OverflowedSum`, a NaN with its own bits. Asking for the minimum and maximum too would have slowed every sum.
- **Test:** `TestSumOfDoublesFailsOnlyOnOverflow`.
