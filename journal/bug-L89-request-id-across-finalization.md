# L89: a request id from before the finalization suppresses other rows

Status: fixed.

- **Found by:** an independent model tester, from the code.
- **Symptom:** An id is used before cluster version 3, and for another row of that region afterwards, within the retry window. The second write is acknowledged and not applied.
- **Cause:** Before that version an id is [stored without its row](bug-L1-shared-request-id.md). Release 0.4.0 may have set row A or row B with it; once both are deleted and compacted, the two states are equal. So a retry cannot be told from another row's write.
- **Fix:** A write whose id matches one without a row gets `outcome unknown`, unless a client generated that id for a batch.
- **Wrong guess:** Refusing every such match. Generated ids are still stored without their row, to share bitmaps, so every retry of a batch would fail.
- **Test:** `TestRequestIDThatIsStoredWithoutItsRowAcknowledgesNoWrite`, `TestGeneratedRequestIDAppliesOnceInEitherForm`.
- **Cost:** A retry across the upgrade of a stopped cluster gets `outcome unknown`. Clients up to 0.4.0 do not mark a caller's id in a batch, so those must still differ between rows, as their manuals say.
