# K11: a damaged Parquet file imports other values

Status: unfixable for damage that yields a valid file of other data; [the manual](../docs/bulk-data.md#parquet) says so.

**Found by** a model reviewer of the journal, as a suspicion.

**Symptom.** A flipped bit in a page without a checksum, or in the footer, can change the imported values. An INT32 chunk with dictionary pages and then deltas of 33 bits was misread too; no known writer produces that.

**Cause.** Page checksums are optional, and the footer has none. The library's 32-bit delta decoder was bypassed only for chunks that have nothing but deltas.

**Fix.** Every delta page of an INT32 column is decoded in 64 bits. Values must fit the bounds and null counts of their page and row group, the recorded total length, and the Bloom filter. A column's name and type must equal those in its chunks, and its logical type must match its converted type. A column without a logical type must have no unknown field.

Of all single-bit flips in a file with 12 rows and 5 columns, these imported other values:

| Writer | Bits | In pages, before and after | In the footer, before and after |
| --- | --- | --- | --- |
| pyarrow 27 with page checksums | 15,136 | 0, 0 | 24, 0 |
| pyarrow 27 | 14,664 | 2,225, 955 | 25, 0 |
| DuckDB 2.0 | 8,624 | 2,056, 862 | 29, 0 |
| Polars 2.2 | 16,600 | 2,082, 1,037 | 32, 2 |

The last two change a timestamp that has no converted type. `ARROW:schema` is not compared, because writers may convert its types.

**Proof for the rest.** With default options, pyarrow's files for `1000, 1002, 1004, ...` and `1000, 1003, 1004, ...` differ in exactly one bit. Each is thus the other one damaged, and a reader that refuses one refuses an intact file. Refusing every file without page checksums would refuse the default output of all three writers above, and CSV and JSON have no checksum either.

**Test.** Those of `parquet_damage_test.go`, and `TestWideDeltasAfterDictionaryPages`. `TestFlippedBitInParquetPageIsRefusedOnlyWithChecksum` flips the bit of the proof, and one in a page with a checksum. `TestFlippedBitInParquetPageWithoutChecksumIsRefused` is expected to fail.

**Cost.** Up to four comparisons and a hash per value, and 64 MiB for Bloom filters. A file with wrong statistics needs `--ignore-parquet-mismatch`. The known wrong ones of Polars, DuckDB and Arrow are skipped. Of 6,199 files from several versions of those and fastparquet, one is refused, in which DuckDB 1.3.2 wrote seconds as microseconds.
