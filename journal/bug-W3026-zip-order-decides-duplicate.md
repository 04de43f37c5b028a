# W3026: the order inside a zip archive decided the last duplicate

Status: fixed.

- **Found by:** a model that tested the connectors. 0.6.0 has it too.
- **Symptom:** With `--on-duplicate last`, an archive of daily files kept a value that a later day corrects. Its extracted directory gave the correction.
- **Cause:** `zip -r` stores files in the file system's order, and the import kept it.
- **Fix:** Members are read in the order of their names, as the files of a directory are.
- **Cost:** An archive that was built in another order on purpose now needs its files as arguments.
- **Test:** `TestMembersOfAnArchiveHaveTheOrderOfItsDirectory`.
