# H2243: with `--journal-dir DATA_DIR/log`, a server started only once

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Each later start exited with "DATA_DIR has a journal", and advised moving a directory into itself.
- **Cause:** Any entry of `DATA_DIR/log` counted as a journal, also the separate journal's own `log/` and `identity.json`.
- **Fix:** Only a journal file counts. Likewise, only a copy makes `files/` a used directory.
- **Rejected:** Refusing the first start, which would leave the existing servers down.
- **Cost:** None.
- **Test:** `TestJournalBelowTheDataDirectorySurvivesARestart`.
