# W79: a repeated title after an empty cell became a row

Status: fixed.

**Found by** an independent model tester, review of the fix of W72.

**Symptom.** In concatenated files with the header `x,id,y`, the second title `,Report,April` became the row `Report`, also with `--key`. 0.4.0 does the same.

**Cause.** The check of [W72](bug-W72-title-as-header-or-row.md) ignored a title whose first cell is empty.

**Fix.** It compares the cells up to the first nonempty one.

**Test.** `TestRepeatedTitleAfterEmptyCellsIsNoRow`.

**Cost.** A row that resembles such a title needs `--single-header`.
