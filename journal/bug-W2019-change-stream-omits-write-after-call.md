# W2019: a change stream without a start time omitted a write after its call

Status: open for a narrow race. The gap of 50 ms is fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** On loopback, 40 of 40 streams omitted a write that began just after the gateway had received their call.
- **Cause:** A stream started after each region's last write at the time of its probe, and moved back only if that took over 50 ms ([W71](bug-W71-change-stream-starts-late.md)).
- **Fix:** It always moves back. A second probe asks for the time that a write would get, and the gateway subtracts the time since the call.
- **What remains:** In 3 of 7 runs of the script, 1 of 40 streams still omitted the write. By reading, `callTime` is taken when the call's handler runs, which can be after the gateway has answered a later call of that connection. Taking it when the headers are read has not been tried.
- **Rejected:** Always subtracting from the watermark, as the delayed case did. That can be a write of 400 ms before, which each such stream would then deliver.
- **Cost:** One or two more rounds to open a stream. It can include the writes of one round before its call. Servers of 0.6.0 answer the second probe with their last write, so during an upgrade it can include more.
- **Test:** `TestChangeStreamHasAWriteThatBeginsJustAfterItsCall`, which also has a write just before the call. The script `residues/change-stream-omits-write-after-its-call` is expected to fail, in about half of its runs.
