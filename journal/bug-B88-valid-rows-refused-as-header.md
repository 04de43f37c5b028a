# B88: `import` refused valid rows as a possible header

Status: fixed.

**Found by** an independent model tester, review of the fix of W72.

**Symptom.** Without `--key`, these files were refused, which 0.4.0 imports: the row `Bo,ID,83702-1234` between rows with plain postal codes; a note in an unnamed column beside a date or an amount; an unnamed index whose first row has `inf` or `NaT`, or a date and values such as 2063 and 2059.

**Cause.** A line was compared only with the lines below it, and one field of another kind sufficed. Several notations of a missing value counted as text.

**Fix.** A line is a row if it continues a column of numbers or dates of both adjacent lines, or if it and the next line begin with a date. More notations count as missing.

**Test.** `TestRowThatContinuesColumnNeedsNoFlag`. `TestTitleAboveNamesOfNumericColumnsIsNoHeader` has the titles that resemble those files.

**Cost.** Those forms no longer show a title, which widens the third case of [W72](bug-W72-title-as-header-or-row.md). Files with the form of a titled one still need a flag, such as `,Basic,Pro` above `Support,No,Yes` and `Users,1,10`.
