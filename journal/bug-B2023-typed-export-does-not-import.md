# B2023: some typed exports did not import, and `--versions 1` was typed

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A TSV field with a tab and a line end was refused, and so was `1e-399`, which was written with 401 bytes. `--versions 1` omitted the cells outside the schema.
- **Cause:** Export did not know these limits of import, and tested for more than one version.
- **Fix:** Such a field is escaped, and such a number keeps its stored text. Every `--versions` gives the stored form.
- **Rejected:** Exempting typed exports in import, which cannot recognize their header.
- **Cost:** None measured.
- **Test:** `TestTypedExportsImportAgain`.
