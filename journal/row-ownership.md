# Rows belong to the caller

**Problem.** The Go client reused one buffer for all rows of a scan, and for the rows and results of its callbacks. The manual said so, but `rows = append(rows, row)` compiled, and gave 499 of 500 rows another row's value.

| Option | Judgment |
| --- | --- |
| Reuse, as before | Wrong answers without an error. It is now `Table.WithRowReuse`. |
| Give each page's buffer to the caller | Copies no bytes, but one kept row retains up to 1 MiB. Not built. |
| The former `Clone` for each row | Three allocations per cell. Not built. |
| **Copy into blocks of up to 16 KiB** | Two allocations per block. Bytes and cells are replaced together, or a block of cells could retain many large values. |

The option belongs to the table's handle, and not to `ScanOptions`, because the `Start` methods have no options. The gateway, `export` and `scan` use it. [Long scans](long-scans.md) has the later designs and times.

**Cost.** `BenchmarkOperation` scans 1,000 rows of eight 16-byte cells from a constant server in the same process. Three runs on eight shared cores:

| | Time per row | Allocations per 1,000 rows | Bytes per row |
| --- | --- | --- | --- |
| Owned | 0.72, 0.81, 1.09 µs | 105 | 1,020 |
| Reused | 0.17, 0.19, 0.21 µs | 1 | 0 |

Of those bytes, 640 are the eight `Cell` structures, which any owned form needs.
