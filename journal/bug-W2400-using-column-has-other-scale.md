# W2400: the column of `JOIN … USING` had another scale than in PostgreSQL

Status: fixed

- **Found by:** the test of [B2421](bug-B2421-recursive-query-is-refused.md).
- **Symptom:** An inner join of `1.5::numeric(5,2)` with `1.5` showed `1.50` as the joined column. PostgreSQL shows `1.5`.
- **Cause:** PostgreSQL takes the value from the side that needs no conversion, and dropping a precision counts as one. The binder compared only the types.
- **Fix:** It compares the modifiers too. Its first version left some unknown ([W2423](bug-W2423-using-guesses-a-modifier.md)).
- **Rejected:** Refusing `USING` on such a column, which differs only in trailing zeros.
- **Cost:** None.
- **Test:** `TestTypeModifiersEqualPostgres`.
