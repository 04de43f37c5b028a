# L2226: the lagging consumer of a divided feed dropped a family of the copy

Status: fixed.

- **Found by:** a model that tested the Go client of 0.6.0.
- **Symptom:** Two consumers divided a cursor with `Clip`, and applied their parts to one table. The source added the families `b` and `c`. The consumer that lagged applied "add `b`" last, which dropped `c` with the other's cells. A raised limit was reverted in the same way.
- **Cause:** `ApplyChanges` made the table's families equal to those of each report, and nothing recorded which version the table had reached.
- **Fix:** A change of families from a part of a feed is recorded in an attribute of the table, atomically with the alteration. Another part skips the versions up to that one. If it lags behind the drop of a family that has been added again, it gets an error, because its old cells would stay.
- **Rejected:** Dropping only the families that a report names leaves the reverted limits. Refusing every change of families from a part breaks the copy of one key range by one consumer.
- **Cost:** Such a table has the attribute `regiondb.applied_families`. A part that lags applies its earlier writes under the later limits.
- **Test:** `TestLaggingPartOfAFeedRevertsNoChangeOfFamilies`.
