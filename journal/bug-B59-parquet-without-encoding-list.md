# B59: Parquet of DuckDB 1.2 was refused as damaged

Status: fixed.

**Found by** a model's imports of files from older Parquet writers.

**Symptom.** A UUID, INTERVAL or TIMETZ column gave "has the encoding PLAIN, expected one of []".

**Cause.** That writer lists no encoding for such a chunk, and each page's encoding had to be in the list.

**Fix.** An empty list is not compared.

**Test.** `TestParquetChunkMayListNoEncoding`.

**Cost.** None.
