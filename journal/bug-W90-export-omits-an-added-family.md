# W90: an export omitted a wide row's cells in an added family

Status: fixed.

- **Found by:** independent model tester, restores.
- **Symptom:** A family was added during an export, and one mutation wrote it and an older one in a row above 56 MiB. The file had half of that mutation.
- **Cause:** Such a row is read family by family, under the schema from the start of the export. A raised version limit was missed too.
- **Fix:** The schema is read after the row is pinned, also by `replicate` and a resumed import.
- **Test:** `TestWideRowHasTheFamiliesAndVersionsOfItsPin`.
- **Cost:** Each such row needed a request to the coordinator leader, until [H126](bug-H126-wide-row-export-needs-leader.md).
