# L2480: two callers won one compare-and-set

Status: fixed.

- **Found by:** a model that tested the fix of [L2388](bug-L2388-pending-increment-hides-write.md). Release 0.6.0 has the bug too.
- **Symptom:** A producer set a cell with a server timestamp. Two workers replaced it by `CheckAndMutateRow` with the current time, and both matched for a fifth of the jobs.
- **Cause:** A write was accepted below a server-dated version that was not visible yet, as if it could precede that version. But its own condition had read it.
- **Fix:** [No pending version is exempt](timestamp-origin.md#a-wrong-guess-exempting-pending-versions), so the write gets `InvalidArgument`.
- **Rejected:** Keeping the exemption for unconditional writes, which leaves L2481 and L2485.
- **Cost:** From a clock that is 50 ms behind, every such write was refused, in one run of each granularity.
- **Test:** `TestWriteIsRefusedBelowAPendingServerTimestamp`.
