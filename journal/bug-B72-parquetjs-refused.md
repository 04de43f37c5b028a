# B72: `import` refused intact Parquet of JavaScript writers

Status: fixed.

**Found by** an independent model tester, review of the import fixes.

**Symptom.** Every file of parquetjs-lite was refused as damaged, and so were JSON columns and some text columns of @dsnp/parquetjs. A time column `mgmt_to_date` needed `--time-zone`. 0.4.0 accepts all three.

**Cause.** The checks of [K11](bug-K11-damaged-parquet.md) decode the column index, in which the first writer omits a required field. The second orders its bounds as JavaScript values, not as bytes. The pattern of [B57](bug-B57-valid-input-refused.md) found `gmt` in `mgmt`.

**Fix.** An unreadable column index is ignored, as are the bounds of these writers' byte arrays. `mgmt` names no zone.

**Test.** `TestUnreadableColumnIndexIsIgnored`, `TestTextBoundsOfParquetJSAreIgnored`, `TestColumnNameWithConversionFromUTC`.

**Cost.** Fewer checks of those files. Those of fastparquet with `has_nulls="infer"` stay refused: their schema is malformed, and pyarrow and 0.4.0 misread their text columns.
