# L89: a request id from before the finalization suppresses other rows

Status: open. No fix applies both a retry once and the other row.

**Found by** an independent model tester, from the code.

**Symptom.** An id is used before `upgrade finalize`, and for another row of that region afterwards, within the retry window. The second write is acknowledged and not applied.

**Cause.** Before cluster version 3 an id is [stored without its row](bug-L1-shared-request-id.md).

**Proof.** Release 0.4.0 stores the id and its result, but no key. Let it set row A in one history and row B in another, and let both rows then be deleted and compacted. The states are equal. A write of B with that id must apply in the first and not in the second. Refusing both would fail every retry across the finalization, which `TestRequestIDAppliesOnceAcrossFinalization` requires to succeed.

**Test.** `TestRequestIDFromBeforeTheFinalizationSuppressesNoOtherRow` is expected to fail.
