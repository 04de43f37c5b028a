# B2421: valid recursive queries were refused after an unrelated cast with a precision

Status: fixed before its release

- **Found by:** a model that tested the fix of W2006.
- **Symptom:** A recursion over `sum(kwh)` got 0A000 if the statement also had `avg(kwh)::numeric(10,2)`. So did a `varchar(100)` that the second term passes on.
- **Cause:** The binder knew only which types had a modifier somewhere in the statement, and took nearly every column of such a type for one that has it.
- **Fix:** Each expression has its modifier, by PostgreSQL's rules. The union must have that of the first term.
- **Rejected:** More exceptions to the rule by type: a column of a subquery does not tell its origin.
- **Cost:** 16 bytes for each expression.
- **Test:** `TestTypeModifiersEqualPostgres`.
