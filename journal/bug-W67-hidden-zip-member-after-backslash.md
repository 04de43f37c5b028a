# W67: hidden zip members are imported after an ambiguous backslash

Status: fixed.

**Found by** an independent model tester, review of the import fixes.

**Symptom.** With names in code page 850 or Shift JIS, `café\_temporary\b.csv` and `café\_old.csv` were imported. 0.4.0 ignores all backslashes.

**Cause.** Since the fix of W61, a backslash after a non-ASCII byte is no separator, because it may be the second byte of a character.

**Fix.** The archive does not state its encoding, so a name is refused if such a backslash may begin a hidden name or an editor's copy. So is a partition directory that is not UTF-8, whose bytes were stored. `--zip-name-encoding` decodes the names, after which every backslash is a separator. A data extension alone is taken for no file name, so `売上表.csv` needs no flag.

**Test.** `TestAmbiguousCSV`, `TestHiddenMemberAfterNonASCIIByteIsNotImported`.

**Cost.** Ordinary names such as `売上表_2024.csv` in Shift JIS need the flag. One case of `TestAmbiguousCSV` now passes it.
