# L61: an upload that was repeated long after a clock repair replaced a write

Status: fixed.

- **Found by:** independent model tester of the fix of [L54](bug-L54-repeated-upload-after-backward-step.md).
- **Symptom:** Cluster time stepped back by 19 s. A put and `clock repair` ran during an upload, and the region split 19 s later. The repeated upload succeeded and hid the put.
- **Cause:** A repetition noticed a repair only while the region's clock was below the upload's timestamp.
- **Fix:** The client sends the upload's age, from which the region sees that the timestamp was in the future. Once cluster time has reached such a timestamp, a repair cannot be ruled out, and the repetition fails with `ErrInvalid`. Earlier releases ignore the field.
- **Test:** `TestClockRepairEndsAnUpload`; `TestLongUploadIsRepeatedWithoutAClockRepair` guards the other direction.
- **Variant:** [L73](bug-L73-forward-step-hides-clock-repair.md).
- **Cost:** such a repetition fails also if there was no repair.
- **Since 0.6.0:** only the mark of L73 decides ([H143](bug-H143-upload-fails-after-backward-step.md)).
