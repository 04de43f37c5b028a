# Import refuses instead of guessing

**Decision.** Where `import` would store other data than its input has, it writes nothing and names the flag that decides.

## Problem

A script sees only the exit status, so a warning protected nobody ([W210](bug-W210-import-succeeds-with-other-data.md)). And each rule that told a title from a header moved the error to another file: [W65](bug-W65-row-with-id-as-header.md), [W72](bug-W72-title-as-header-or-row.md), [B76](bug-B76-row-with-id-refused.md), [B88](bug-B88-valid-rows-refused-as-header.md).

## The header

| Option | Result |
| --- | --- |
| Classify fields further | W72 has pairs of files that no rule separates |
| Line 1 or `--header-line`, with the delimiter from the extension | Smallest, but portals write semicolons and titles into `.csv` files, and the key's names decide both |
| The first line with the key's columns; no default of the first column | Chosen |

Without `--key`, the name `id` can also be a value, as in `Boise,ID`, so only titles of one cell may precede the header. Two checks remain, and both can only refuse: a header of `id` and a number may be a label, and a line above the header that is a valid row may be data. The tests of the deleted classification went with it. The entries above still name them; the inputs that they showed to be misread are now in `TestHeaderMustNameKeyUnlessKeyIsGiven` by form.

## Each message of 0.5.0

| Message | Now | Why |
| --- | --- | --- |
| The key is the first column; a zone is assumed | Refusal | A guess |
| Totals, or a possible header, imported as a row | Refusal | An extra row |
| A column is renamed | Refusal | It is also the sign of a split `17,5`, or of a header in two lines |
| Cells are already expired | Refusal, also if only some are | The table lacks them. The cost: an old export of a table with a TTL needs a flag |
| None: dropped versions, hidden files | Refusal | The table lacks them |
| `NULL` or `1,5` is stored as written | Warning | It is the input's value, and `aggregate` refuses it |
| A title, a repeated header or a document is skipped; the input is empty | Warning | It is no data. `.asc` is a signature only after a data file's name |
| A bad line is skipped | Warning | The status is 1 |

Versions and expiry are counted in the pass that finds conflicting lines, because `--min-versions` and the version limit depend on all lines of a key.

## Zones

An offset in a column's name is compared with the zone whenever the zone's offset changes, so `Time (UTC-5)` under `America/New_York` is refused in July. A plain `time_utc` still needs no flag. The rules for words such as `local` and `est`, and for conversions such as `utc_to_est`, are gone: any other name needs `--time-zone`, and one with `UTC` needs `--force-time-zone` for another offset. `TestZoneIsNeitherGuessedNorContradicted` replaces the tests of W52, W64, W66, W81 and B92.

## Parquet

The importer compares values with the file's statistics, Bloom filters and legacy types, in 330 lines. That stops a little over half of the harmful bit flips in pages without checksums, and nearly all in the footer ([K11](bug-K11-damaged-parquet.md) has the counts). 33babf96 deleted those checks, because they promise nothing and have refused intact files ([B72](bug-B72-parquetjs-refused.md)). That was wrong: damaged files that 0.5.0 refused then imported other values with status 0, as did the known file in which DuckDB 1.3.2 wrote seconds as microseconds. A contradiction is decidable, and a refused intact file costs one flag, so the checks are back.

## Ends of intervals

| Option | Result |
| --- | --- |
| Store the interval's start | It needs the interval's length, and the keys would differ from those that a head-end writes |
| Read each time in the offset of the moment before it | It refuses the meters that write the change as `03:00` in March and repeat `02:00` in October |
| Accept both offsets at the change, and let the series decide | Chosen. The edge of the repeated hour that is listed twice shows the meter's convention |

A property test writes both conventions in three zones, in both orders and with gaps, and requires the true time or a refusal. `aggregate --interval-end` counts a time on a boundary in the earlier period. It is sent as another period name, which a server of 0.5.0 refuses, as it does a fixed offset.

## Patterns and templates

`--time-format` was translated to a Go layout, which has fixed widths, distinguishes `pm` from `PM`, and cannot hold a literal digit. Generating several layouts would have fixed only the first two, so `strptime.go` scans the text itself. Unlike strptime, it requires full widths between adjacent numbers, because `2024111` has two readings, and four digits for `%Y`.

The first grammar of quoted names in a key template let a plain name begin with a quotation mark. The fuzzer found in 0.2 s that `{"+0+"}` could then be split at the `+`.
