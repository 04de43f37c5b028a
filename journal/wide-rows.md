# Wide rows and long histories

**Decision.** A row above 16 KiB is stored as fragments under a tree of directories. Reads and compactions stream the fragments that they select.

## Problem

Packing a row into one entry makes scans fast, but a read of ten columns must not decode a million, and a read of the
newest version must not decode a thousand.

## Options

A row above 16 KiB is stored outside the data blocks, as fragments that are ordinary deltas. The merge needs no other
concept for them, and neighbouring rows never read them.

`peers/pebble`, each row interleaved over four files; medians of local timings on a shared machine.

| Layout | 10 of 200,000 columns | Newest of 1,000 versions, 8 columns | Stored MiB |
| --- | --- | --- | --- |
| Fragments of 16 KiB, one directory | 82 µs | 2,670 µs | 7.0 and 5.0 |
| Fragments of 96 cells under a tree of fan-out 16; a long column's older versions in fragments of their own; surplus versions dropped before sorting (df44afb) | 21 µs | 21 µs | 7.4 and 6.0 |
| Pebble, one key per cell | 11 µs | 32-38 µs | 13.5 and 11.7 |

The first layout decoded about a thousand cells per file and column, and sorted all of them. The three parts of the
second were measured together.

## Choice

The second. A column range is still twice as slow as in Pebble, because cells within a fragment and spans within a
directory are searched linearly. In exchange the files are half the size.

## Later changes

Local medians on an overloaded machine, where the second layout took 52 and 63 µs.

| Change | 10 of 200,000 columns | Newest of 1,000 versions | Stored MiB |
| --- | --- | --- | --- |
| Fragments of 32 cells | 33 µs | 82 µs | 8.3 and 6.7 |
| Fragments of 32 columns or 96 cells; a directory's search ends at the selection's end | about 33 µs | as before | 8.3 and 6.0 |

Small fragments deepened the tree of a long history, so the limit counts columns. Touching every cache line of a
directory, an index partition or a block header before searching it gained 3 to 10% in some pairs of runs and lost in
others, and was dropped. What remains is five cache lookups in each of the four files.

## Skipping instead of decoding

A profile put a quarter of a column range's time in cells that it did not select: each was decoded, and compared with both ends of the range. Pebble's time over regiondb's, in three or four local runs on an overloaded machine; each line includes those above it.

| Change | 10 of 200,000 columns |
| --- | --- |
| Before | 0.69-0.79 |
| Scan the layout alone, with one comparison below the range and none above it | 0.7-0.9 |
| One comparison for a directory's span below the range | 0.85-0.95 |
| Touch a fragment's cache lines before parsing it | 0.89-1.04 |
| And a directory's (0a4e905) | 0.87-1.16 |

Dropped, each tried on top of the last line: a fan-out of 40 (0.70-0.72), 12 (0.87-1.00) or 8 (0.87-1.02); fragments of 16 columns (0.88-0.94); a path for one-byte lengths in the decoder (0.86-1.00).

On a dedicated machine the ratio went from 0.62, 0.76 and 0.62 to 0.95, 0.91 and 0.95, so Pebble still wins. The newest of 1,000 versions went from 1.54-1.80 to 1.46-1.64, and eight local pairs showed no difference. A quarter of the remaining time is the 20 lookups in the block cache. A binary search in larger directories would save four of them for a second directory format, and was not built.

The same skipping helps a row of 100,000 cells that is still in the memtable (`BenchmarkLargeRow` in `internal/integration`, one local run): ten columns take 1.8 ms instead of 4.1, and the newest version 0.19 ms instead of 1.8. Ten old versions by time range still take 10 ms, also in a file. Skipping newer versions there would change what `max_versions` counts.

## Streaming the fragments

The combiner used to list and sort every selected cell, at about 130 bytes each. A row of 6 MiB cost each read over 100 MiB, and a long history could not be compacted. Since a5cccc4 it holds one cell and one fragment per source, and a compaction writes fragments as they are produced.

`peers/pebble` in µs per get, on an overloaded shared machine. Each cell is the range, over three runs, of the fastest of 2,000 rounds. The versions of one table ran side by side, and the tables are not comparable with each other.

| Version | 10 of 200,000 columns | Newest of 1,000 versions |
| --- | --- | --- |
| Before a5cccc4 | 10.9-12.2 | 15.5-16.9 |
| a5cccc4 | 12.6-13.3 | 15.3-25.2 |

So a column range became about an eighth slower. The long history shows no change in two runs of three.

| Version | 10 of 200,000 columns |
| --- | --- |
| Before a5cccc4 | 11.4-12.2 |
| A loop per directory, and one allocation per file instead of two | 12.1-12.4 |
| Readers from a pool, and no allocation (d75da01) | 10.8-11.1 |

The first guess, the loop over a directory's spans, gained nothing against a5cccc4. The cause was the allocation of a reader per file, which the profile hardly showed.
