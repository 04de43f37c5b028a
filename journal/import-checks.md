# Import checks everything before it writes

**Decision.** Import parses all of its input into an external sort, merges it once to find lines that give one cell different values, and only then writes. A second sort, by series, decides the repeated hour of daylight saving time.

## Problem

A file with consumed and returned energy in separate lines, keyed by meter and time, reported four rows and stored two. Repeats were found only for a default key and only among the first 100,000 keys. Only inputs under 8 MiB were checked before the first write.

## Finding conflicting lines

Only the last option was built; the others failed on paper.

| Option | Why not |
| --- | --- |
| A map of key hashes | Memory grows with the file |
| Compare within each sorted run of the writer | Misses lines more than 16 MiB apart, and has written by then |
| Conditional writes | Cannot tell a line of this file from a stored value, and harms the table before it fails |
| Spill only hashes, and parse the input twice | A pipe needs a copy anyway, and a file can change between the passes |
| Spill the encoded rows as sorted runs | Chosen. One parse; a unique key costs one comparison; ingesting sorted files needs the same order |

The write pass replays run by run, not merged: a merged stream would write to one region at a time.

Parsing no longer overlaps writing. With 2 million sorted rows of four values, one region and three servers, in three alternating runs at a load average of 75 on 32 cores:

| Client | Seconds | Client CPU seconds | Peak resident MB |
| --- | --- | --- | --- |
| 0.2.0 | 10.9 to 11.5 | 6.5 to 6.7 | 221 to 227 |
| Checks first | 13.1 to 14.1 | 7.4 to 7.7 | 248 to 260 |

[Parallel parsing](parallel-import.md) has since won that time back.

## The repeated hour

The obvious rule, that a meter's first 01:00 is the earlier one, is silently wrong for files that list the newest line first and for a meter that lacks one of the two lines. It also needs memory for every meter when lines are ordered by time. Instead, lines within six hours of a transition are sorted by the key without its time. A series is accepted only if exactly one direction is possible, and the clock restarts exactly once in it. A property test removes random lines and requires the true time or a refusal.

## Ambiguous text

- Ten digits that are a valid `YYYYMMDDhh` or `YYMMDDhhmm` are refused only from 1970000000, which is 2032 as Unix seconds. Below that, about one real Unix time in a few hundred would be refused.
- `04:00-05:00` is both an interval and a time with an offset. It is refused if it is plausible as an interval and no earlier line had an offset.
- `--decimal-comma` does not refuse every number with a point, because a column of firmware versions has them. It refuses one in a column that it converts, or in a file without any decimal comma.
- **Spaces inside quotes** are kept. Trimming changed values and could join two keys. `encoding/csv` does not say whether a field was quoted, so the reader keeps each record's text and looks at the position of a padded field. The same text lets it read `="5414..."`, with which Belgian exports protect an 18-digit id from spreadsheets.
- **A time without a zone** is still UTC, but no longer silently. Refusing it would break the quick start of 0.2.0 and every job whose times are UTC, with no gain for those users. The machine's zone would make keys depend on where the import runs. The values do not show their zone, except that a repeated hour is already a conflict. So the import refuses only where the column's name contradicts UTC, and otherwise warns before it writes.
- **A row labelled `Total`** under a text key gets a warning, not an error: it may be data, and no flag could say so.

## Parquet

Values become text, so a Parquet file and its CSV give the same table: DuckDB's conversion of 3 million readings did, byte for byte. INT96 counts as a time without a zone, because Spark writes UTC and Impala local time. `parquet-go` reads page by page; a file with one row group of 1 GB was checked in 487 MB, as a CSV file is. With it the executable grew from 54 to 61 MB. `arrow-go` was not tried.

Of 10,557 files with one changed byte, one crashed the first version, by a time type without a unit. None now loses a row without an error. 1,049 gave other values or names, as Parquet has no checksum for its footer, and only optional ones for pages.
