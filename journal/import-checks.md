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

Portals that sort by local time list the hour in pairs (02:00, 02:00, 02:30, 02:30), which restarts more than once. That is accepted if the series is sorted and only repeated times are listed twice; otherwise a file with every line doubled would gain an hour of readings. A time that is listed once has no evidence, so `--ambiguous-time` has no default.

## Data sets

A directory's `name=value` subdirectories are columns. Storing those in the argument's own path too would have added cells to existing imports of `year=2024/a.csv`, so they serve only the key, the timestamp and the columns of a schema. pandas and Spark write a line without a value for each missing reading, so the summary counts such lines; only a key that consumes every column is still an error.

## Ambiguous text

- Ten digits that are a valid `YYYYMMDDhh` or `YYMMDDhhmm` are refused only from 1970000000, which is 2032 as Unix seconds. Below that, about one real Unix time in a few hundred would be refused.
- `04:00-05:00` is both an interval and a time with an offset. It is refused if it is plausible as an interval and no earlier line had an offset.
- `--decimal-comma` does not refuse every number with a point, because a column of firmware versions has them. It refuses one in a column that it converts, or in a file without any decimal comma.
- **Spaces inside quotes** are kept. Trimming changed values and could join two keys. `encoding/csv` does not say whether a field was quoted, so the reader keeps each record's text and looks at the position of a padded field. The same text lets it read `="5414..."`, with which Belgian exports protect an 18-digit id from spreadsheets.
- **A time without a zone** is still UTC, but no longer silently. Refusing it would break the quick start of 0.2.0 and every job whose times are UTC, with no gain for those users. The machine's zone would make keys depend on where the import runs. The values do not show their zone, except that a repeated hour is already a conflict. So the import refuses only where the column's name contradicts UTC, and otherwise warns before it writes.
- **A row labelled `Total`** under a text key gets a warning, not an error: it may be data, and no flag could say so.

## Parquet

Values become text, so a Parquet file and its CSV give the same table: DuckDB's conversion of 3 million readings did, byte for byte. `parquet-go` reads page by page; a file with one row group of 1 GB was checked in 487 MB, as a CSV file is. With it the executable grew from 54 to 61 MB.

Of 10,557 files with one changed byte, one crashed the first version, by a time type without a unit. None now loses a row without an error. 1,049 gave other values or names, as Parquet has no checksum for its footer, and only optional ones for pages.

### Wrong values in 0.3.0

| Fault | Cause | Fix |
| --- | --- | --- |
| 2,999 of 3,000 integers of a DuckDB V2 file | Deltas of 33 bits in an INT32 column, which `parquet-go` 0.34.2 still unpacks without a check | A second footer on the temporary copy declares the column INT64, and the values are truncated |
| A flipped bit in a dictionary page | The library's row reader loads the dictionary without its CRC | Columns are read page by page, which verifies it |
| A 12-byte timestamp became 1970 | The annotation was applied to the wrong physical type | 0.34.2 drops such an annotation, and a dropped annotation is an error |
| Spark's keys were two hours early under `--time-zone` | INT96 counted as a local time, because Impala writes one | The footer's writer or Arrow schema decides |
| `24:00:00` and fastparquet's durations wrapped; DuckDB's infinite dates were finite | They were formatted as ordinary times | Hours are unbounded, and infinities are named |

Rejected: `arrow-go` 18.9.0, whose reader verifies no page CRC and lacks Spark's LZ4 codec (read in its source, so its size and speed were not measured); a fork of the library; a page loop of our own, which cannot construct the library's page headers; a check against the footer's minimum and maximum, which only detects the fault. A chunk that mixes a dictionary with deltas keeps the 32-bit decoder: parquet-mr writes those, with at most 32 bits.

74 files of pyarrow 27, DuckDB 2.0, Polars 2.2, pandas 3.1 and fastparquet were imported, exported and compared value by value: up to 30 columns with extreme values, both page versions, six codecs, and the plain, dictionary, delta and byte-stream-split encodings. All are exact. Of 800 random bit flips in the pages of two files with checksums, 740 were refused, 59 changed nothing, and one gave other values. It turned the encoding in a page header, which no checksum covers, into another valid one, and pyarrow misreads that file too.

## Repeated headers

Concatenated CSV files stored each further header as a row. A line with the header's names is now skipped. One that shares most names in another order is an error that cannot be skipped, since the lines below it would go to the wrong columns. A line whose key alone equals its column's name may be data, as in a word list, and gets a warning. The export escapes the row key `key`, so that it round-trips.

The test of each line cost about 3% of a CSV import's CPU time, and the new version was about 7% slower. Formatting a key's time without an allocation and counting digits by bytes won that back. `--dry-run` of 3 million readings on 4 cores, four alternating runs at a load average of 22 on 32 cores, in CPU seconds:

| Input | 0.3.0 | Now |
| --- | --- | --- |
| CSV | 5.36 to 5.55 | 5.34 to 5.59 |
| Parquet | 5.77 to 5.92 | 5.40 to 6.11 |
