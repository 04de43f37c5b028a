# W865: a large power of two had one digit too many

Status: fixed.

- **Found by:** independent model reviewer, by comparing the text of every power of two with PostgreSQL's.
- **Symptom:** Some powers of two between 2^53 and 10^40 were printed with 17 digits, where PostgreSQL prints 16. Both texts read back as the same number.
- **Cause:** The search for the shortest text tried only the nearest one of each length. Below a power of two the floats are closer together, so the nearest text can belong to a neighbor while the next one fits.
- **Fix:** The search starts with the shortest text of `strconv`.
- **Test:** the last lines of `queries.sql`.
