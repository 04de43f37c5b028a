# L101: a repeated `ApplyChanges` did not wait for its change of families

Status: fixed.

- **Found by:** independent model tester, histories.
- **Symptom:** A call that raised a version limit was canceled and repeated. After the next batches, the target had 1,083 of 3,000 cells.
- **Cause:** The repetition returned once the table's definition had the families, while most regions still had the lower limit.
- **Fix:** It then sends an empty alteration, which waits for every region. A caller without the admin right skips it, because it cannot have begun the change.
- **Test:** `TestRepeatedApplyChangesWaitsForItsFamilies`.
- **Cost:** One alteration, with its audit record, for each batch that has a change of families.
