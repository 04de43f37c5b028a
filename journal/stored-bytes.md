# Stored bytes: transposed blocks

**Decision.** A file's data blocks are transposed before S2 if a sample shows that this saves a quarter. Meter readings then take half the space. That is still [more than HBase's smallest encoding](hbase-comparison.md#corrections).

## Problem

`scan-only.json` stored 54.8 to 55.7 bytes per row, against 51.8 for HBase with Zstandard. A sample of 60 of its files:

| Part | Bytes per row |
| --- | --- |
| Data blocks, 109 before S2 | 51.9 |
| Filters | 2.0 |
| Index | 0.65 |
| Request ids | 0.13 |
| Metadata and footer | 0.06 |
| Sequence numbers | none are stored |

Before S2 a row is 22 bytes of key, 8 of timestamp, 9 of lengths, 64 of values and 5 of block arrays. By the generator's definition the values hold about 8 bytes of entropy. So the data blocks were the whole problem. Each field differs from the previous row's in one or two bytes, and S2 pays about four bytes for each of those short literals and the match after it.

## Options

Each codec ran on the same 4 KiB blocks. Data-block bytes per row, then µs per block to encode and to decode; local timings on a shared machine.

| Codec | Meter readings | Sparse text | Decimal numbers | JSON | Random values |
| --- | --- | --- | --- | --- | --- |
| Uncompressed | 109 | 237 | 71 | 143 | 124 |
| S2, version 1 | 51.9; 5.5, 2.2 | 164; 8.1, 3.6 | 50.8; 4.9, 1.8 | 49.0; 4.4, 2.0 | 113; 3.9, 0.7 |
| S2's better level | 50.8; 7.7, 2.4 | 152; 14, 3.5 | 46.8; 15, 3.3 | | 112; 7.0, 0.6 |
| S2, then Huffman | 42.1; 22, 8.9 | 134; 22, 10 | 37.9; 24, 10 | | 113; 20, 0.8 |
| Zstandard, fastest | 28.3; 28, 5.4 | 127; 31, 9.5 | 35.4; 33, 11 | 37.8; 19, 8.0 | 111; 31, 1.6 |
| Zstandard, default | 29.4; 30, 5.6 | 122; 50, 12 | 35.0; 51, 11 | | 110; 42, 1.7 |
| Transposed | 31.6; 2.0, 1.0 | 234; 2.9, 2.2 | 50.2; 5.3, 3.7 | 131; 5.1, 3.0 | 108; 5.5, 4.7 |
| Transposed, then S2 | 22.4; 3.2, 1.5 | 162; 11, 5.1 | 44.1; 8.5, 5.1 | 78.5; 10, 4.8 | 104; 6.3, 4.8 |
| Transposed, then Zstandard; bytes only | 21.5 | 125 | 30.4 | | 105 |

The sparse text has comment lines of Go's standard library as values, and 24 columns of which a row has about five.

[Transposition](../docs/formats/files.md#transposed-row-block) groups a block's entries by length, stores the bytes that a group shares once, and stores the others by offset. It knows nothing of keys, columns or types. The cache holds the restored block, so no cached read changes.

The first plan was to transpose every block, since that won on the first four data sets. JSON was added to look for a loss, and grew by 60%: its entries have equal lengths by chance, with the field names at different offsets. Choosing the smaller form from a sample then still doubled the decoding time of numbers and random values, to save 5 to 13%.

## Choice

Every 32nd data block is encoded both ways, and the following ones are transposed if that saved a quarter. Other data is stored as before. Version 2 only adds a codec flag, so version 1 needs no code of its own.

Three alternating runs on a dedicated 32-core machine, at 5157463 with and without transposition. `go test ./internal/sstable -bench File` has its file in memory and a small cache; the last two lines are `internal/region`'s benchmarks.

| Case | Without | With |
| --- | --- | --- |
| `scan-only.json`: stored bytes over its 1,350,000 readings (without: d0ee11e) | 54.8 | 25.3 |
| Integers: bytes per row | 58.0 | 25.7 |
| Uncached get, µs | 9.0, 6.5, 7.5 | 6.1, 6.1, 6.6 |
| Uncached scan, ns per row | 161, 121, 128 | 99, 113, 98 |
| Write, ns per row | 469, 367, 394 | 288, 307, 382 |
| Sparse text: bytes per row | 135.8 | 135.8 |
| Uncached get, µs | 12.2, 7.2, 6.9 | 6.5, 9.2, 7.7 |
| Uncached scan, ns per row | 942, 609, 746 | 653, 898, 795 |
| Write, ns per row | 1,280, 970, 1,063 | 951, 1,133, 979 |
| Flush, ns per row | 481, 399, 420 | 471, 380, 363 |
| Compaction, ns per row | 935, 520, 640 | 508, 524, 435 |

No time got worse. Only the uncached scan of integers is faster by more than the spread.

Zstandard for the blocks that are not transposed is a real trade-off (d4c7b6b, removed in 0b39cf2). In three local runs it stored the sparse text in 104 bytes per row instead of 136, but an uncached get took 23 µs instead of 12, an uncached scan 1.5 times as long and a write 3.4 times. Reads and background CPU matter more here, so text stays with S2. HBase was not measured on text, and may store it in less space.

## Consequences

A region splits by stored bytes, so it now holds about twice as many rows of such data. Release 0.1.0 cannot read version 2, and nothing negotiates the version: that upgrade needs all servers stopped.
