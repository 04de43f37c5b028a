# W2441: a bad number of 8 characters was stored as the bytes of a binary column

Status: fixed.

- **Found by:** a model that tested the fixes of import.
- **Symptom:** Under the header `key,m:count`, `5` was converted, and `1.23E+10` became 3543825152572338480. No release has this mixture.
- **Cause:** The fix of W2016 decided between text and bytes for each value.
- **Fix:** The stored form has only bytes, and a binary value must be escaped. A raw CSV export now always escapes it.
- **Rejected:** Accepting unescaped bytes that resemble no number, which is a guess.
- **Cost:** A raw CSV export of 0.6.0 with 8 printable bytes, other than after `@`, imports only while the table has no schema.
- **Test:** `TestTypedNumbersAreExact`, `TestRawExportOfPrintableBinaryValueImportsAgain`.
