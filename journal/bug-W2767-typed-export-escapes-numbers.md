# W2767: a typed CSV export escaped the number 3 in a column named `3`

Status: fixed before its release

- **Found by:** a model that tested the fix of [B2763](bug-B2763-typed-export-needs-import-flags.md), which caused it.
- **Symptom:** The field was `'"3"`, so pandas read the whole column as text.
- **Cause:** Export escaped every value that equals its column's name, although import compares only the key's fields.
- **Fix:** It escapes only texts of the key.
- **Cost:** A row whose numeric key equals the name of its column needs `--single-header`.
- **Test:** `TestTypedExportKeepsValuesThatEqualTheirNames`.
