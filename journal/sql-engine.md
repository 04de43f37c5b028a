# The SQL engine: its parser, its plans and its comparison with PostgreSQL

**Decision.** A binder and an executor of our own sit on multigres's parser at v0.1.0. The binder refuses what it does not implement, the servers compute partial groups also below joins, and CI compares fixed and random queries with PostgreSQL 15.

## Problem

Every question about many meters needed a program or a second database. Trials of existing engines found none that fits: go-mysql-server needs cgo or a build tag and types a sum of decimals as a double, and SQLite has neither decimals nor timestamps. Neither can push an aggregate down.

## The parser

| Option | Finding |
| --- | --- |
| `multigres/multigres` v0.1.1 | Needs Go 1.26.12. |
| `namiri-tech/pgparser` v0.1.0, a republished copy | The upstream commit that it names, a75cd06b, was not available as a module, so the copy could not be verified. Not used. |
| **`multigres/multigres` v0.1.0** | From the parser's makers, needs Go 1.25, and adds one module. The trials had missed this release. |

With the engine, the binary grew from 73 MB (0.5.0) to 92 MB, and its initialization by under 1 ms.

Reading the grammar, and comparing with PostgreSQL, showed input whose tree has another meaning. The binder cannot see that. 0.6.0 refused the forms below by a list, which [a check of every token](sql-token-accounting.md) has replaced.

- `(SELECT … ORDER BY a) LIMIT 1` loses its `ORDER BY`, and an outer `WITH` replaces an inner one.
- `substring(s FOR 2 FROM 3)` swaps its arguments, and `float(10)` becomes a double.
- `OVER (w)` has the tree of `OVER w`.
- `COPY (…) TO STDOUT` without `WITH` takes an option from an earlier parse, because its rule leaves a value of the pooled stack. `normalizeText` inserts the word.
- `E'\xe4'` becomes a character, `N'a'` loses its type, and some long names are not cut.
- The lexer is quadratic in a run of operator characters and in a string that continues on many lines: 1 MB of either took more than 15 s.

## Plans

- **Slots.** Each column and result has one slot for the whole statement, and a node emits a row by calling its consumer. A subquery's column is the expression that defines it, so Superset's wrapping subquery hides nothing from the optimizer. The checks of grouping must then tell such a column from its definition, by `isSubqueryColumn`.
- **Errors are panics** inside the engine, recovered at each entry point. That removes a check from every function, and a defect fails one statement instead of the gateway.
- **Joins** hold the side with fewer key parts, and pass its keys to the other scan. There are no statistics.
- **Partial groups** are keyed by everything of the scan that a key, a condition or a join reads. For a feeder's curve that would be meter and time, one group for each row. So the join divides its meters into classes with equal remaining columns, and scans each class without grouping by meter.

## Measurements

`go test ./internal/frontend/sql -run '^$' -bench Queries`: 20,000 meters, three servers. The servers and the engine shared three vCPUs of a machine with a load average of 60 to 150. These are single runs, so only the bytes and the large ratios are reliable. CPU is that of the engine and its client.

| Change | Query | Before | After |
| --- | --- | --- | --- |
| A value has 32 bytes in four fields, instead of wrapping the 40-byte `schema.Value` (96bed0d5 has that, 59b01674 removes it) | `sum(kwh * volts)` in the engine, 1.9 million rows | 1,014 ms CPU | 489 ms; the same commit also skips the hash of a single group |
| Groups that follow the key stream | Total of each meter | 38 ms CPU, 10.9 MB | 9 ms, 0.7 MB, with the smaller value |
| `CASE` becomes one `FILTER` for each branch, instead of a group for each hour | Bill with a tariff in `CASE` | 384 ms | 56 ms |
| Dense join keys become one range, and slices double | Gaps, a left join of every meter | 94 ms CPU, 39 MB | 63 ms, 15 MB |

A prepared read of one row took 6 µs in the engine alone. Through a cluster it took 68 to 89 µs of CPU, where a native get took 38 to 64.

Streaming matters more for memory than for time: a group takes about 200 bytes and 80 for each further aggregate, so a bill of 3 million meters would have exceeded the default budget.

## What the comparison found

The grammar in `generator_test.go` and about 200 handwritten edge cases found these differences, each now a line of `testdata`:

- A lateral join dropped the outer columns that only `ON` read.
- `date_part('epoch', interval)` rounds after each of four additions.
- PostgreSQL does not evaluate the other arguments of a call with a NULL literal, so they cannot fail.
- A cast of `ARRAY[…]` applies to each element, and `USING` prefers the left column even if that is a cast.

A later review added 14 combinations of key layouts and encodings with 1,500 queries each, 1,000 queries on 22,000 readings at regular times, and about 270 handwritten statements. It found no wrong value, but these:

- Grouping and `DISTINCT` were checked after a subquery's columns had been replaced, so they accepted too much. Such a column now carries a mark.
- A substring kept its whole source, which the budget did not count: a sort of 400,000 short prefixes held 2,351 MiB under a budget of 64. Substrings are now copied.
- The groups' slices doubled, so 1.25 million groups near the budget of 512 MiB took 984 MB of resident memory, twice. With chunks of 256 groups and a limit on the command's heap they took 522 and 532 MB. The two changes were not measured apart.

A second review wrote 420 statements as analysts, BI tools and ORMs do, and 100 on the catalog and the settings. Its findings are bugs W860 to W865. Of the first 332, 149 had PostgreSQL's result and 87 were refused; afterwards 165 and 71. The additions were chosen by what psycopg, asyncpg's pool, JDBC and Django send.

asyncpg looks up an array's type with a recursive query. Recognizing that text would have tied the gateway to one release of one driver, so `WITH RECURSIVE` is implemented. The recursive term must have the reference directly in its `FROM`, which implies PostgreSQL's rules for it. `(a, b) IN (SELECT …)` searches sorted rows in the gateway and becomes no key range, so a join is faster.

A third review, of the changes for speed, ran the seeds 139000 to 139024, and 2,662 generated statements on two more: numerics at the bounds of 64 bits, 39 forms of `EXISTS` in 14 outer queries, batched outer joins with groups, and measurements as keys. All had PostgreSQL's result, and 1.0 and 1.00, or 0 and -0, were one group. A division that `CASE`, `WHERE`, `FILTER`, `HAVING` or a join guards did not fail either; `EXISTS (SELECT 1 / 0 …)` does. It found W980 and B981.

A fourth review ran about 50 recursive queries, and 100 statements on cursors, savepoints and implicit transactions. It found [W1190](bug-W1190-cursor-returns-other-settings.md). An endless recursion ended by its timeout or its budget.

Four differences that these reviews left were fixed after 0.6.0 ([W2006](bug-W2006-four-differences-from-postgresql.md)). These remain:

- An error in a value that the result does not need depends on the plan, as it does in PostgreSQL.
- `power` of a numeric is refused, because its scale differs between PostgreSQL's releases.
- The most frequent refusals are `ROLLUP`, `count(t.*)`, `corr`, `ln`, `regexp_replace`, `to_char` of a number, and JSON. Django's `inspectdb` needs `WITH ORDINALITY`.
- The catalog describes regiondb, so its sizes, roles and system objects differ.
