# Wide rows and long histories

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
directory are searched linearly. In exchange the files are half the size. A compaction holds one whole row in memory.

## Later changes

Local medians on an overloaded machine, where the second layout took 52 and 63 µs.

| Change | 10 of 200,000 columns | Newest of 1,000 versions | Stored MiB |
| --- | --- | --- | --- |
| Fragments of 32 cells | 33 µs | 82 µs | 8.3 and 6.7 |
| Fragments of 32 columns or 96 cells; a directory's search ends at the selection's end | about 33 µs | as before | 8.3 and 6.0 |

Small fragments deepened the tree of a long history, so the limit counts columns. Touching every cache line of a
directory, an index partition or a block header before searching it gained 3 to 10% in some pairs of runs and lost in
others, and was dropped. What remains is five cache lookups in each of the four files.
