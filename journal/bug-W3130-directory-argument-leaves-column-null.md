# W3130: `import t data/*` left a partition column NULL

Status: fixed.

- **Found by:** a model that tested the connectors. 0.6.0 has it too.
- **Symptom:** With `data/site=north` as an argument, the schema's column `site` stayed NULL, with status 0. `import t data` stored it.
- **Cause:** The directories of an argument served only the key and the timestamp.
- **Fix:** They also serve a column that the schema declares and the file lacks, except in a raw export.
- **Rejected:** Storing every such name, which adds cells to existing imports of `year=2024/a.csv` ([import-checks.md](import-checks.md)). A table without a schema therefore still gets the cell only if the parent directory is the argument.
- **Cost:** A directory such as `site=north` anywhere in the given path now sets the schema's `site`.
- **Test:** `TestDirectoryOfArgumentSetsColumnOfSchema`.
