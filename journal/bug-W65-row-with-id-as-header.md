# W65: without `--key`, a row with the value `ID` becomes the header

Status: fixed.

**Found by** an independent model tester, review of the import fixes.

**Symptom.** Below `city,state,` or `state,,name`, a row such as `Boise,ID,capital` became the header, and the earlier rows were skipped with a warning, as in 0.4.0.

**Cause.** A line with a key's name and more names than the first is the header. The check of W62 ignored empty names at the end, and `ID` in the first field.

**Fix.** A line that declares a key never replaces an earlier line with two names, under any delimiter: the file is refused. So is one whose header may be a line with a bare quotation mark, or `,state`, which were taken for titles. A first fix refused only an earlier line with as many fields, and missed `city,state`.

**Test.** `TestAmbiguousCSV`, `TestRowWithExcessFieldsIsNoHeader`.

**Cost.** A title of two or more cells above such a header, as `Report, March` or `Details,,Values`, needs `--key` or `--header-line`. Two cases of `TestAmbiguousCSV` and one of `TestKeyTemplatesAndDefaults` imported such a file without a flag, and now check the refusal and the same rows with it.
