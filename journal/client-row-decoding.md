# How the client hands out rows

**Decision.** A scanned row's cells alias a pooled page, so the row is valid only in its iteration. The layout is parsed once per run of rows.

## Problem

Dashboard scans return up to 20,000 rows, and one process may hold hundreds of clients. Decoding must not allocate per row, and the API should still be a plain `Row` with a slice of cells.

## Options

Local timings on a shared, loaded machine: one page of 1,000 rows of eight 16-byte columns over loopback, on one core, with a server that sends a constant reply. The two versions ran alternately, three times each.

| option | per page | outcome |
| --- | --- | --- |
| A copy of every row | not measured; at least two allocations per row | left to `Row.Clone` |
| Cells that alias a pooled page, read with the general cell reader | 232, 253, 348 µs | the profile showed the time in parsing the layout again for each row and in copying each 80-byte cell |
| **The same, with the layout parsed once per run of rows and cells written in place** | 116, 128, 130 µs | chosen |

The cost is a rule for callers: a scanned row is valid only in its iteration. `Get` returns memory that the caller owns; `GetInto` reuses a buffer and allocates nothing. For that, a request reuses its channel and timer from a per-client list, and the default timeout creates its context only once a request is slow or has failed.
