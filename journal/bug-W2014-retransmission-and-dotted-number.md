# W2014: a retransmitted line became two readings, and `1.100.200.100` was not converted

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Two equal lines of 02:00 at the end of a file became the two occurrences of that time. Under `--decimal-comma`, a number that is also an IP address was stored as written.
- **Cause:** The import guessed both.
- **Fix:** The order decides nothing if each line of the second occurrence equals one of the first, and no line follows the repeated hour. A number that may be an address follows its column's type in the schema. Without one it is an address if another value of the column is no number, and otherwise refused.
- **Rejected:** Refusing all equal lines in the repeated hour. Every solar meter has zeros there. In a series that continues after that hour, a retransmission would need exactly its counterpart to be missing too, and the file then equals a correct one.
- **Cost:** A file that ends with two equal readings of the repeated hour needs offsets. A column whose addresses are all valid numbers needs a schema.
- **Test:** `TestEqualLinesAtEndOfSeriesAreNotTwoReadings`, `TestAmbiguousCSV`, `TestTypedNumbersAreExact`.
