# B2763: three more typed CSV exports did not import again

Status: fixed

- **Found by:** a model that tested the code after 0.6.0, which has it too.
- **Symptom:** Import refused an export of two columns whose second name begins with a digit, one with a key that equals the name of its column, and one whose first name begins with U+FEFF.
- **Cause:** The test for a label and its value ignored the schema. Export escaped only the first two fields against a repeated header, but import also compares the key's fields.
- **Fix:** A column of the schema is no value. Export escapes a text of the key that equals its column's name, and a first name that resembles a byte-order mark.
- **Cost:** One comparison for each exported field.
- **Test:** `TestTypedExportsThatResembleOtherHeadersImportAgain`.
