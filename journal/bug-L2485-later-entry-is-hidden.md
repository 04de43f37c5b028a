# L2485: the later of a row's two entries was acknowledged and hidden

Status: fixed.

- **Found by:** a model that tested the fix of [L2388](bug-L2388-pending-increment-hides-write.md). Release 0.6.0 has the bug too.
- **Symptom:** One `MutateRows` call set a cell with a server timestamp, and then with the current time. Both entries got OK, and the first stayed the newest in 84% of the calls.
- **Cause:** A write was accepted below a server-dated version that was not visible yet, as if it could precede that version. But the entries of a row apply in order.
- **Fix:** [No pending version is exempt](timestamp-origin.md#a-wrong-guess-exempting-pending-versions), so the write gets `InvalidArgument`.
- **Rejected:** Raising the second timestamp, which the caller may have chosen.
- **Cost:** The second entry was refused in 918 of 1,105 and 880 of 1,155 calls, in one run of each granularity.
- **Test:** `TestEntryIsRefusedBelowAPendingServerTimestampOfItsBatch`.
