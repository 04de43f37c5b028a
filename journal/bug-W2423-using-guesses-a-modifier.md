# W2423: `JOIN … USING` guessed the side of a column whose modifier was unknown

Status: fixed before its release

- **Found by:** a model that tested the fix of [W2400](bug-W2400-using-column-has-other-scale.md), and by a second one as W2484.
- **Symptom:** With a precision below a subquery, `CASE` or `NULLIF`, the joined column showed `1.0` for PostgreSQL's `1.00`. `GROUP BY a.x` failed with 42803 if the select list had that column without its precision.
- **Cause:** Those constructs had the modifier "unknown", which counted as needing no conversion. Dropping a modifier copied a subquery's column, and grouping tells such columns apart by their address.
- **Fix:** Every construct has PostgreSQL's rule, and "unknown" is gone. Dropping a modifier wraps the column.
- **Rejected:** Refusing an unknown modifier: the exact rules are no longer than the approximation.
- **Cost:** None.
- **Test:** `TestTypeModifiersEqualPostgres`.
