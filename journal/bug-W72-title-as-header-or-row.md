# W72: `import` confuses a title, the header and a row

Status: fixed. Without `--key`, the header must name the key; see [the decision](import-refusals.md).

**Found by** an independent model tester, review of the import fixes.

**Symptom.** Without `--key`, the title `Exported:,2024-03-01,` became the header, and the header a row. Below `,,state` or `size in ",name`, the first row became the header. In concatenated files, the second title `Report,April` became a row, also with `--key`. 0.4.0 does the same.

**Cause.** The checks of [W65](bug-W65-row-with-id-as-header.md) required a wider line with a key's name, two columns, or a quotation mark after the first field. Rows were not compared with the title.

**First fix, since deleted.** A file is refused if a line without numbers fills more of the header's fields than the header, or names a key above a line with a number. The two checks of an incomplete header apply to any column. A line with the first cell and the width of a title is a bad line.

That missed `Report,March,` above `name,2023,2024`, and `,Report,March`, which resembles the header above an unnamed index. So fields are classified as text, dates, years, numbers or missing values. A file is also refused if a line without other numbers than years differs in kind from a column of numbers or dates below it, provided that the line fills an unnamed column or names a key, or that the first line repeats one text or begins with a label such as `Exported:`.

**What no classification can fix.** These bytes have two meanings:

```
Store,North
Manager,Price
Hall,4
```

They are a table of the store North, whose manager is called Price, and which is in hall 4. They are also a report titled "Store, North", in which the manager Hall has the price 4. The first is a clean file that must import without a flag, as in 0.4.0. The result depends only on the bytes and the flags, so the second gets the same rows. No count of numeric rows decides it, as the first can have any number of them. Likewise for each of these forms, in which `/` ends a line:

| The title | Titled file | Valid file of that form |
| --- | --- | --- |
| fills every column | `Report,March / name,kwh / A,1` | `setting,value / unit,kwh / limit,1` |
| leaves only the first empty, and each name has the kind of its column | `,Report,March / name,city,state / A,Reno,NV` | `,city,state / A,Troy,NY / B,Reno,NV`, as pandas writes it |
| leaves any empty, and the header has a number that may be a value | `Report,March, / name,1,2 / A,5,6` | `name,kwh, / A,1,2 / B,5,6` |

**Fix.** The key is no longer the first column by default. Without `--key`, the header must have a column `key`, `row_key` or `id`, and only titles of one cell may precede it. Both files of each pair above then need `--key`, which identifies the header.

**Test.** `TestHeaderMustNameKeyUnlessKeyIsGiven`, `TestKeyIdentifiesHeaderBelowTitle`, `TestRowAboveHeaderIsRefused`, `TestRepeatedTitleIsNoRow`.

**Cost.** A file whose key has another name needs `--key`. A row that resembles a title needs `--single-header`.
