# L2382: a future cell hid that the other timestamps were current

Status: fixed.

- **Found by:** a model that tested the fix of [L2015](bug-L2015-slow-clock-hides-write.md).
- **Symptom:** From a machine 60 s behind, a write was hidden if its mutation also dated another column ahead.
- **Cause:** A flag said only that the highest timestamp was current by the gateway's clock.
- **Fix:** The mutation carries the gateway's clock instead, and the region judges each timestamp.
- **Rejected:** A flag for each operation, which 0.6.0 would refuse.
- **Cost:** Seven more bytes in each such request.
- **Test:** `TestWriteIsNotHiddenAfterAStepOfClusterTime`.
