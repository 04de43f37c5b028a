# A statement's tree must account for its tokens

**Decision.** The engine scans a statement itself, gives the library's parser only the plainest spelling of each token, and then matches the tree against the tokens. Any difference is a refusal with SQLSTATE 0A000.

## Problem

The parser's actions overwrite or drop parts of the input, and its lexer differs from PostgreSQL 15's. [0.6.0 refused the known cases by a list](sql-engine.md#the-parser). Testers found five more within an hour ([W2002](bug-W2002-parser-loses-input.md)), two of them variants of a listed one.

## Options

| Option | Finding |
| --- | --- |
| Extend the list | It fails open: an unknown defect is a wrong answer. |
| Compare with the library's own printer | Not built. It changes spellings, so the comparison would need a second list, and it shares the lexer's defects. |
| Write a parser | Not built. It needs the same cases as the matcher, and also precedence, keyword classes and the statements that are only refused. |
| **Scanner and matcher** | About 1,000 lines. It fails closed: an unknown node or a leftover token is a refusal. |

The matcher visits the nodes in written order, and consumes each one's tokens. It skips parentheses and commas, because the tree does not keep those of a query, and the grammar's tables decide the shape, not its actions. So it proves that nothing was lost, changed or reordered, but not the precedence. The comparison with PostgreSQL checks that.

Two spellings have the tree of another one with a different meaning, and the matcher marks their nodes: `OVER (w)` and `SET TIME ZONE LOCAL`. Three trees have two spellings that their first token does not tell apart: `trim`, `NOT IN` of a subquery, and a call qualified by `pg_catalog`. There it backtracks, within a budget of eight times the text.

Skipping parentheses had one trap: an optional token after a subquery's end could be taken for a part of it. The first matcher read the `*` of `(SELECT count(*) FROM t) * 2` as the one that may follow a table, and refused the statement. Such tokens must now be adjacent.

## Measurements

`BenchmarkParse`, three alternating runs on three shared cores:

| Statement | List | Scanner and matcher |
| --- | --- | --- |
| A read of one row, 75 bytes | 19 to 23 µs | 19 to 20 µs |
| `IN` with 100,000 numbers | 117 to 149 ms | 101 to 106 ms |

A first scanner read numbers with a regular expression, and took 255 to 309 ms for the list.

The tests mutate about 20 statements that have every supported spelling, and build literals, names and comments from random pieces. Whatever the engine accepts must have PostgreSQL's result. Sixty seeds, or 1.8 million mutations and 600,000 lexical inputs, found no defect of the scanner or the matcher. They and earlier runs found four forms that the binder should refuse ([W2320](bug-W2320-sql-accepts-four-forms-wrongly.md)).

To find needless refusals, 250,000 mutated statements, some with each keyword as a name, ran with the list and with the matcher. Of the 27,614 that the list accepted, the matcher refused two distinct ones: one loses its `ORDER BY`, and the other has the alias `rows` after `OFFSET (0))`.
