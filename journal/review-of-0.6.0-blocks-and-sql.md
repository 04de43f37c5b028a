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

## The last changes

Another model reviewer read 97085eb3, e2a361aa, ac7259d6, 7500a256, 1ce54efc and the gateway's fixes up to 7058c6cb, and found no wrong answer, race or panic. 12,000 random plans with formulas, load curves and skip scans gave the same bytes from blocks and gathered rows as from single rows. 1, 2, 3 and 8 shares of `CheckIndex` each refused all 5,592 files with a repeated or descending key, at every row index. No test or mutant of the last audit is weaker, and its seven mutants are detected. The open estimate above was measured, and is unchanged. A flushed file of a region without bounds has a reference of 54 bytes. Distinct references of 58, 76 and 95 bytes take 1.5, 1.2 and 1.0 times the estimate on the heap, measured on 264,000 of them. So snapshots can use about 1.5 GiB of a coordinator's memory, with over 3 million such references. They then store about 180 MiB, and their stored bytes have an exact limit of their own, so the metastore's quota of 8 GiB is not at risk.
