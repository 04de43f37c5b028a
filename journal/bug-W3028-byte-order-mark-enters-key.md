# W3028: a byte-order mark of a concatenated file became part of a key

Status: fixed.

- **Found by:** a model that tested the connectors. 0.6.0 has it too.
- **Symptom:** With `--columns`, the first line of each later file got a key that began with U+FEFF.
- **Cause:** Only the start of the input and a repeated header lost the mark.
- **Fix:** An unquoted mark before a row is removed with `--columns`, and refused below a header. An export escapes a value that begins with one.
- **Rejected:** Removing it everywhere. Exports up to 0.6.0 write such a key unescaped, so it would silently become another key. For that reason it stays data below the header of a raw export.
- **Cost:** A typed export of 0.6.0 whose first field begins with a mark is refused until that field is quoted.
- **Test:** `TestByteOrderMarkOfConcatenatedFileIsNoData`.
