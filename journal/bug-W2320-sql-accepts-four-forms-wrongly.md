# W2320: four rare forms had another result than in PostgreSQL

Status: fixed

- **Found by:** the mutation test of [W2002](bug-W2002-parser-loses-input.md).
- **Symptom:** `a COLLATE "C" > b COLLATE "default"`, `WITHIN GROUP (ORDER BY 'literal')`, and a `DISTINCT ON` whose `ORDER BY` names its key by another, equal output column returned rows. PostgreSQL fails with 42P21, 42804 and 42P10. `ARRAY[ARRAY[1]]::text[]` was an array of the text `{1}`, and not one of two dimensions.
- **Cause:** The binder ignores collations, which are all equal here, gave the literal the type text, compared keys only by their expressions, and cast each element of an array by itself.
- **Fix:** It refuses a statement with two different collations, and the other three forms.
- **Rejected:** Deriving each expression's collation, which no supported result needs.
- **Cost:** Two different collations are refused even if they never meet.
- **Test:** Four lines of `testdata/refused.sql`.
