# One mapping of an import's columns

**Problem.** In 0.6.0 four functions decided where a column goes: the key's template, the schema by folded name, `--family`, and a test for the stored form. Each had a fallback, and JSON Lines ran them for every line. Three losses and two wrong answers came from their order (L2001 to L2003, W2013, W2016).

**Decision.** `findSchemaColumn` is the only lookup in the schema, for key parts and cells alike. It tries the name, `FAMILY:QUALIFIER`, the qualifier, and either in another case, and refuses two matches under one rule. `selectTemplate` fixes the key's origin at a file's first record. `mapField` gives each field its target, and refuses a target with two fields.

| Option | Why not |
| --- | --- |
| Refuse every column that the schema lacks | A schema may describe some of the cells, and files have further columns. |
| Refuse every input that lacks a column | Updates of one column are ordinary. |
| Compare the columns for each line of JSON | Writers omit nulls, so a valid file would fail on some lines. The comparison is at the end of the file. |
| Ignore only case in `--key` too | A name that the user typed for this input can replace only a refusal. It still ignores spaces, `_` and `-`, but a tie is refused. |

Only both together suggest a misnamed column, so only that needs `--allow-other-columns`. A name with a family addresses one cell exactly, and never counts as misnamed.

**A wrong guess.** The model first expected an error for a JSON line that has only its key. That line is skipped, as the manual says.

**Real files.** The public readings of London (348,041) and Sceaux (47,955) have the same counts and sums under a schema as with 0.6.0. Of 97 generated spellings of their first lines, 0.6.0 imported three with exit status 0 and a column of NULL. One of those, a qualifier in capitals, is now read, and two are refused. `Global Active Power` for `global_active_power` was read, and is now refused.

**Speed.** `--bulk` with a schema, three alternating runs with the cluster on three cores of a busy machine:

| Input | Wall time, 0.6.0 | Now | Client's user time, 0.6.0 | Now |
| --- | --- | --- | --- | --- |
| 4 million lines across a clock change | 6.7 to 9.3 s | 7.8 to 9.5 s | 11.1 to 14.9 s | 12.4 to 15.3 s |
| 2 million lines with two local times | 7.7 to 9.2 s | 5.8 to 6.5 s | 17.7 to 21.3 s | 11.4 to 14.2 s |
