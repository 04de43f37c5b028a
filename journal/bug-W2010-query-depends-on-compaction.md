# W2010: a query of one day failed on a row outside it, depending on flushes and compactions

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A row `config` failed a query of October only after a compaction. A row of 61 MiB from January failed it only until a flush.
- **Cause:** A file without a key in the range of times is not opened, so whether such a key was met depended on its file. The merge also resolved a row before the reducer filtered its key.
- **Fix:** [One predicate decides on keys that do not fit](other-keys.md). The merge asks the reducer before it resolves a large row.
- **Test:** `TestEveryReaderTreatsOtherKeysAlikeInEveryLayout` and `TestLargeRowThatAQueryDoesNotNeedIsNoError`, with two mutants. `TestSelectNamesRowsThatDoNotFit` expected the error for a key outside the range; it now expects it for one inside, and no error for the other.
