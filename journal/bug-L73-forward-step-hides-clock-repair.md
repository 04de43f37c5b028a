# L73: after a repair and a forward step, a repeated upload replaced a write

Status: fixed.

- **Found by:** a lead of an independent model tester, clocks.
- **Symptom:** A put and `clock repair` ran during an upload. Cluster time then stepped forwards, and the region moved. The repeated upload hid the put.
- **Cause:** The check of [L61](bug-L61-late-repetition-after-repair.md) infers a repair from the clocks, and the step removed that evidence.
- **Fix:** Each repair raises a mark in the manifest. An upload learns it at its beginning, and its repetition fails with `ErrInvalid` if the mark has risen and covers the upload's timestamp. Earlier releases ignore the mark, so L61's check stays.
- **Tests:** `TestRepeatedUploadDetectsOnlyARepairSinceItsBeginning`, `TestClockRepairEndsAnUpload`.
- **Cost:** A merge with a repaired neighbor also fails an upload, until cluster time has passed the clock that was repaired.
