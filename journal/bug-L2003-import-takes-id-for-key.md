# L2003: a column `id` replaced a missing key column

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A line without `meter_id` overwrote the meter whose number was its `id`.
- **Cause:** Each record that lacked a part of the key fell back to `key`, `row_key` or `id`.
- **Fix:** The first record decides the key's origin for its file. Under a schema, only `key` or `row_key` can be a whole key, and only if the schema has no such column and the input no part of the key. `--skip-other-keys` admits other keys only from a raw export or a `--key` of another form.
- **Rejected:** A warning, which a scheduled job does not read.
- **Cost:** A whole key in a column `id` needs `--key id`.
- **Test:** `TestKeyOfTypedInput`, `TestColumnMappingMatchesModel`.
