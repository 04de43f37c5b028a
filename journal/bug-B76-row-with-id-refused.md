# B76: `import` refused a valid row with the value `ID`

Status: fixed.

**Found by** an independent model tester, review of the fix of W72.

**Symptom.** Below `city,state,population`, the rows `Boise,ID,` and `Reno,NV,5` were refused as ambiguous. 0.4.0 imports them. `--header-line`, which such an error names, refused the header `name,2023,2024`.

**Cause.** A line with a key's name above any number counted as a header. The check for a missing header ignored `--header-line`.

**Fix.** The line must have text in that number's column, other than a missing value such as `N/A`. A selected header may have numbers.

**Test.** `TestRowThatResemblesHeaderNeedsNoFlag`, `TestTitleAboveNamesOfNumericColumnsIsNoHeader`.

**Cost.** None. `Boise,ID,large` above `Reno,NV,5` still needs a flag: it has the form of the header `name,id,kwh` below a title.
