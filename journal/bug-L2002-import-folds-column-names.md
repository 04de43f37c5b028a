# L2002: the column `kWh-` overwrote `kwh`

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** The import succeeded, and stored exported energy as consumption.
- **Cause:** Names were compared without spaces, `_` and `-`, and the first match won.
- **Fix:** [The mapping](import-column-mapping.md) tries exact names and qualifiers first, and then ignores only case, if that is unique. A column that the schema lacks is refused while one of the schema has no input.
- **Rejected:** Keeping `_` and spaces equivalent. No documented rule has it, and each folded character can distinguish two columns.
- **Cost:** `Total kWh` no longer matches `total_kwh`. Storing other columns beside a missing one needs `--allow-other-columns`.
- **Test:** `TestColumnMappingMatchesModel`, `TestColumnsOfJSONLinesAreComparedForWholeFile`.
