# H1250: formulas that share an operand took exponential time on a server

Status: fixed. No release had it.

- **Found by:** a review, from reading.
- **Symptom:** A valid Select of 18 formulas, each the sum of the previous one with itself, took 1.9 s for 300 rows. Each further formula doubled that, up to about 30, and neither the page's budget nor a cancellation ended it. SQL sends no formula of over 64 terms, so it needed a client that writes its own plans.
- **Cause:** If a column's values differ in their fraction digits, the value of a formula was computed again from those of its operands, recursively.
- **Fix:** The value is the batch's number, and only its scale follows from the operands, once for each formula and row. The same plan takes 0.2 ms.
- **Tests:** `TestSharedOperandIsComputedOnce`.
- **Cost:** One byte is cleared for each row of such a formula.
