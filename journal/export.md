# Export scans on one goroutine and encodes on many

**Decision.** One scan fills batches of records. Several encoders convert them at once, and write them in order. Parquet has one row per version of a cell.

## Problem

An export ran on one goroutine. The scan took 50 ns of it per row, and encoding and compression 600 to 1,100 ns. Parallel scans would not help: an ordered output can buffer only a small part of the next region.

## Options

A gzip member per batch needs no library. But a reader that calls zlib once gets only the first member, without an error, and 0.2.0 wrote one member. So `pgzip` and the zstd encoder's own jobs compress one stream.

A Parquet column per qualifier would be easier to query, but cannot hold versions or a table with a million qualifiers, and needs a second scan. Five fixed columns hold any table. They took 30 MB where JSON Lines with zstd took 52 MB. The file's 32,767 row groups of 16 MiB are its limit.

## Measurements

Single runs of 3 million rows with four short values. The exporter and three servers shared 12 cores of a busy machine.

| Output | One goroutine (92a3a6c) | Parallel (5997f06) | CPU seconds | Peak MB |
| --- | --- | --- | --- | --- |
| JSON Lines, discarded | 1.27 s | 0.78 s | 1.7, now 2.8 | 41, now 86 |
| JSON Lines, gzip | 4.36 s | 1.05 s | 4.8, now 7.7 | 43, now 116 |
| JSON Lines, zstd | 4.43 s | 0.83 s | 4.9, now 6.4 | 57, now 160 |
| CSV, with its scan for the header | 3.14 s | 1.56 s | 3.6, now 7.0 | 51, now 83 |
| Parquet | | 1.71 s | 8.5 | 296 |

The smaller window that bounds zstd's memory makes its file 13% larger. Importing the Parquet file with `--bulk` took 5.3 s, most of it on the one goroutine that decodes pages. pyarrow 27 and DuckDB 2.0 read the file, and DuckDB's sum of a column equals that of the source.
