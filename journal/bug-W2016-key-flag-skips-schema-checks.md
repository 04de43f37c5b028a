# W2016: `--key` skipped the schema's checks, and exports imported as other keys or cells

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** `north-east` and `A7` became `north` and `east-A7`. `00012345` became the bytes of a binary column. A raw export got the prefix `settings/` twice. A typed Parquet export was read as the stored form.
- **Cause:** Four places decided separately whether the input had the stored form or the columns of the schema.
- **Fix:** [The mapping](import-column-mapping.md) decides that once. The parts of `--key` get the types and separators of the schema's parts. In the stored form, a binary column must be escaped (W2441). The mark of a typed Parquet export precedes its names.
- **Rejected:** Refusing `--key` under a schema. It is how other column names are mapped.
- **Cost:** See W2441.
- **Test:** `TestKeyOfTypedInput`, `TestTypedNumbersAreExact`, `TestTypedExportsImportAgain`.
