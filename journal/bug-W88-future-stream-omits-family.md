# W88: a stream with a future start omitted a family from row deletions

Status: fixed.

**Found by** an independent model tester, connectors.

**Symptom.** A family was added between the call and its `start_time`. Later row deletions did not name it, so a consumer kept its cells.

**Cause.** The families were those at the call, and those of changes after the start.

**Fix.** The stream also [reads them at its first row deletion](bug-H96-change-stream-needs-coordinators.md).

**Tests.** `TestRowDeletionNamesAFamilyThatPrecedesAFutureStart`.

**Cost.** None.
