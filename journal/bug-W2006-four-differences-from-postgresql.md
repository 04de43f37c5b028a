# W2006: cursors, recursive queries and `indkey` differed from PostgreSQL

Status: fixed

- **Found by:** the reviews of [the SQL engine](sql-engine.md), and reproduced by a model that tested 0.6.0.
- **Symptom:** A cursor saw a row that was written after `DECLARE`. A held cursor returned rows of a query that fails later, where PostgreSQL fails at the commit. A recursive query whose first term was `varchar(3)` returned five characters. `(indkey::int2[])[1]` named the key's first column, and not its second.
- **Cause:** A cursor started at its first `FETCH`, and a held one ran only to its first row. Types have no modifiers, and arrays no lower bound.
- **Fix:**
  - A cursor or named portal that reads a table runs to its first row when it is created. Like every query it is no snapshot, so a row that it reads later may show a later write.
  - A held cursor runs to its end at `DECLARE`. It keeps a result of up to 512 KiB, and otherwise runs again to stream it.
  - A recursive query is refused if a column of its first term may have a modifier, unless both terms cast to the same one.
  - A vector that becomes an array is refused, except where only its elements are read.
- **Rejected:** Holding a held cursor's whole result in memory, which would refuse Django's `iterator` on a large table. Writing it to a file, which needs a disk budget on gateways and is a copy that an erasure misses.
- **Cost:** `DECLARE` takes the time to the first row, and reports the errors up to there. For a held cursor it takes the whole query's time, as in PostgreSQL, and a result over 512 KiB is read twice. A change of the time zone between `DECLARE` and the first `FETCH` is refused, as one between two `FETCH` commands was.
- **Test:** `TestCursorStartsItsQueryWhenItIsCreated`, `TestHeldCursorReturnsNoRowOfAFailingQuery`, `TestVectorAsArrayHasOnlyItsElements`, and five recursive queries in `testdata/refused.sql`.
