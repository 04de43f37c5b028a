# A review of the last changes to columnar blocks and SQL in 0.6.0

A model reviewer who wrote none of them read the vector headers, the AVX2 kernels, the search of keys, rows with column tombstones, the separators beside runs, and the servers' ranking and formulas. It also read the sliding frames, the reuse of subqueries, and the room for snapshots beside bases.

## Found

| Finding | Outcome |
| --- | --- |
| Formulas that share an operand took exponential time. | Fixed: [H1250](bug-H1250-shared-operands-take-exponential-time.md). |
| A formula's result could exceed the limit of a numeric. | Fixed: [H1251](bug-H1251-formulas-exceed-the-numeric-limit.md). |
| No test failed if the sums of a load curve ignored a change of the other group keys. The code was right. | `TestLoadCurveOfEachKeyPrefixHasItsOwnSums` kills that mutant. |
| `EstimateSeparateBytes` assumes 80 bytes for each file reference. One with short keys and no TTL may have about 55, so snapshots could use about 1.4 GiB where the limit says 1. | Open, from reading alone. |

## No wrong answer, returned value or panic was found by

- About 44,000 random queries on 186 seeds, compared with PostgreSQL 15. The tables had 500 to 6,300 readings in files and memtables, with corrections, deleted rows and columns, ties, NULLs, NaN, both zeros, varying scales and numbers at and beyond 64 bits. A quarter of the queries ran while regions split, merged and moved. 30 seeds ran without AVX2, and 12 under the race detector during rewrites and flushes.
- 54 written queries on subqueries, frames, sorts and joins with limits. Eight were refused as unsupported, and two for an exponent over 400.
- 200 new seeds of the engine's model and 150 of its series, and 400 seeds of the tests of `merge`.
- 20,000 damaged blocks that `Reset` accepted, read through one reused `Block`, and 9 million searches near the keys of series with gaps.
- 75 s of each of nine fuzzers.

The kernels' loads and stores stay within `kernelMarginBytes` at every width. `columnar.md`, `files.md` and `select.md` agree with the writers.

## Tests

None is weaker. Two checks follow the new state of a row and cover more rows, the size limit of rows with column tombstones is lower, and `FuzzPlan` and `FuzzSeries` also compare rows that arrive in bulk.
