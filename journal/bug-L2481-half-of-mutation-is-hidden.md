# L2481: half of an acknowledged mutation was hidden

Status: fixed.

- **Found by:** a model that tested the fix of [L2388](bug-L2388-pending-increment-hides-write.md). Release 0.6.0 has the bug too.
- **Symptom:** One caller replaced a row with a server timestamp, while another set two columns with the current time. After a third of the races, the row matched neither order.
- **Cause:** A write was accepted below a server-dated version that was not visible yet, as if it could precede that version. But its other cells applied after that version's deletions.
- **Fix:** [No pending version is exempt](timestamp-origin.md#a-wrong-guess-exempting-pending-versions), so the write gets `InvalidArgument`.
- **Rejected:** Keeping the exemption for a write of one cell, which leaves L2485.
- **Cost:** 419 of 1,101 such races ended in a refusal, in one run.
- **Test:** `TestWriteIsRefusedBelowAPendingServerTimestamp`.
