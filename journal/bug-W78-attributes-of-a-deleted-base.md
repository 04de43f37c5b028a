# W78: the attributes of a deleted base are unknown

Status: open.

**Found by** the model that fixed W74.

**Symptom.** If the changes of attributes and the periodic bases of the retention together need over seven bases, `snapshot restore --at` gives some instants the attributes of an earlier one.

**Cause.** Only bases record attributes, and a table keeps seven (B12).

**Attempt.** The leader first deletes the bases with their predecessor's attributes, which covers fewer changes. A complete fix needs a history of attributes apart from the bases, and has not been tried.

**Tests.** `TestInstantAmongManyAttributeChangesHasItsAttributes` is expected to fail.
