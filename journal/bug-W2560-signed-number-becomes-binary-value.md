# W2560: an escaped number of 8 characters was stored as the bytes of a binary column

Status: fixed.

- **Found by:** a model that tested the fix of W2441.
- **Symptom:** `'+1234567` in a typed CSV file became 3112324012990346807. No release has it.
- **Cause:** The fix of W2441 took every escape of a formula for stored bytes, in every form of input.
- **Fix:** That escape stands for bytes only before `@` in the stored form. A string literal does only under a name `FAMILY:QUALIFIER`.
- **Rejected:** Refusing `'@`, with which 0.6.0 exports common doubles.
- **Cost:** None measured.
- **Test:** `TestTypedNumbersAreExact`.
