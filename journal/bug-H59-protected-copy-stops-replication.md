# H59: deletion protection on the copy stopped `replicate`

Status: fixed.

- **Found by:** independent model tester, changes.
- **Symptom:** The source wrote new rows and deleted the range of its old ones. The copy refused that deletion at every start.
- **Cause:** A round applies range deletions before rows, and other regions' rows may arrive in later rounds.
- **Fix:** If a round's deletions would cover every row of a protected copy, the command first applies all changes before the deletion's time, and then the deletion alone. So the copy judges it by the source's rows at that time, and still refuses one that emptied the source.
- **Test:** `TestProtectedCopyAcceptsDeletionsThatLeftTheSourceARow`, `TestProtectedCopyRefusesWhatCoveredEveryRowOfTheSource`.
- **Limit:** without the source's [recorded check](bug-B42-protected-copy-judges-each-region.md), if the only other rows were deleted soon afterwards, in a region that the copy has already read further, the copy still refuses. Its protection must then be lifted for that deletion.
