# W78: the attributes of a deleted base were unknown

Status: fixed.

**Found by** the model that fixed W74.

**Symptom.** If the changes of attributes and the periodic bases of the retention together needed over seven bases, `snapshot restore --at` gave some instants the attributes of an earlier one.

**Cause.** Only bases recorded attributes, and a table keeps seven (B12).

**Fix.** The transaction that changes attributes appends the change and its time to the table's record. The clone of a base gets the changes up to the instant. The record keeps 1,000 changes and 32 KiB, and drops the oldest values first. A restore that needed a dropped one was refused, which was [B98](bug-B98-instant-beyond-attribute-history.md).

**Tests.** `TestInstantAmongManyAttributeChangesHasItsAttributes`, `TestInstantBeyondTheAttributeHistoryIsExactOrRefused`.

**Cost.** Up to 32 KiB in the record of a table with a change retention. A leader of 0.4.0 neither records nor applies the changes.
