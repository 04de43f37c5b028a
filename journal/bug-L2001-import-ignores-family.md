# L2001: `import --family` was ignored for a column of the schema

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A column `kwh` with `--family forecast` overwrote `m:kwh`.
- **Cause:** The schema was consulted first, and the flag only for the other columns.
- **Fix:** [The mapping](import-column-mapping.md) matches a plain name only against the columns in that family.
- **Rejected:** Refusing the flag under a schema. It worked before the schema was set, and other columns need it.
- **Cost:** A file for several families that also passes `--family` must name the others `FAMILY:QUALIFIER`.
- **Test:** `TestColumnMappingMatchesModel`.
