# B99: a feed refuses an `Until` during a change of families

Status: limit. `TestUntilDuringAChangeOfFamiliesIsRefusedAndALaterOneIsNot` asserts the refusal and its end.

**Found by** an independent model reviewer, comparison of the changed tests with the promises.

**Symptom.** One region reports a change of families before `Until`, and another has a later write under the former families. `ReadChanges` gets `ErrInvalid`, although release 0.4.0 promises that it ends at `Until`.

**Cause.** Each region changes its families at a time of its own. The fix of [W91](bug-W91-until-during-change-of-families.md) refuses an end that would break the order.

**Why no reader can fix it.** The feed must yield the report, which is due by `Until`. It must yield the write first, by the promised order. And it must not yield the write, which is after `Until`.

**Rejected, by reading the code.** If the change only adds a family, the order of the write and the report has no effect, and the feed could end. But a report has only the new families, so a reader cannot tell that case. A dropped family or a changed limit would remain.

**Remains.** All regions would have to change their families at one time. One unavailable region would then pause the writes of the whole table, or prevent the change. It was not tried.
