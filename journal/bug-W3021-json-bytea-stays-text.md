# W3021: `sql --json` into `import` stored a `bytea` as its hexadecimal text

Status: fixed.

- **Found by:** a model that tested the connectors. 0.6.0 has it too.
- **Symptom:** `\x00ff` became six bytes, in a cell or in the key. The same query as CSV gave two.
- **Cause:** Only the CSV reader decoded that notation.
- **Fix:** Both readers call one function for a `bytea` column.
- **Cost:** None.
- **Test:** A case of `TestKeyOfTypedInput`.
