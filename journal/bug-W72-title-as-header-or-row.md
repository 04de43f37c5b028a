# W72: `import` confuses a title, the header and a row

Status: open. The reported cases are fixed. `TestTitleAsWideAsHeaderIsNoHeader` is expected to fail.

**Found by** an independent model tester, review of the import fixes.

**Symptom.** Without `--key`, the title `Exported:,2024-03-01,` became the header, and the header a row. Below `,,state` or `size in ",name`, the first row became the header. In concatenated files, the second title `Report,April` became a row, also with `--key`. 0.4.0 does the same.

**Cause.** The checks of [W65](bug-W65-row-with-id-as-header.md) required a wider line with a key's name, two columns, or a quotation mark after the first field. Rows were not compared with the title.

**Fix.** A file is refused if a line without numbers fills more of the header's fields than the header, or names a key above a line with a number. The two checks of an incomplete header apply to any column. A line with the first cell and the width of a title is a bad line.

`Report,March` above `name,kwh` is still the header: that file has the form of a valid one, such as `setting,value` above `unit,kwh`.

**Test.** `TestTitleOfSeveralCellsIsNoHeader`, `TestRowBelowIncompleteHeaderIsNoHeader`, `TestRepeatedTitleIsNoRow`.

**Cost.** Without a key's name, a text table with an unnamed column after the first needs `--key` or `--header-line`. A row that resembles a title needs `--single-header`.
