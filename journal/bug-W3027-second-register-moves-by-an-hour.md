# W3027: a second register in the repeated hour was stored an hour late

Status: fixed.

- **Found by:** a model that tested the connectors. 0.6.0 has it too.
- **Symptom:** A file with one line for each time and register, which ended inside the repeated hour, gave eight rows instead of four. `--ambiguous-time` did not override it.
- **Cause:** Two lines of one time counted as its two occurrences unless they were equal.
- **Fix:** `mayBeOneOccurrence` compares cells instead of lines. Without a time after the repeated hour, the order decides only if the later lines have a cell that the earlier lack, in a column that the earlier have.
- **Rejected:** A condition in `decideByPairs` alone, which misses a file that lists one register after the other.
- **Cost:** A series that ends in the repeated hour, and has other columns in each occurrence, now needs `--ambiguous-time` or offsets.
- **Test:** `TestSecondRegisterIsNoSecondOccurrence`.
