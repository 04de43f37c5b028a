# B2385: a change stream that was opened just after `DropRowRange` failed at that deletion

Status: fixed.

- **Found by:** a model that tested the fix of W2019.
- **Symptom:** 9 to 12 of 200 streams over 15 regions ended with `FailedPrecondition`. No release has it.
- **Cause:** The fix of [W2019](bug-W2019-change-stream-omits-write-after-call.md) subtracted the time up to the slowest region's reply from the lowest clock. That start could precede the call by more than the caller's own round trip.
- **Fix:** A region whose last write follows that start is probed alone, up to four times. Each reply gives a lower bound of its clock at the call, and the highest one counts. The reproduction then passed 2,000 of 2,000 streams.
- **Rejected:** Skipping a range deletion near the start, which may as well follow the call.
- **Cost:** Up to four more round trips to open a stream on a busy region. A deletion within that region's fastest reply before the call still ends the stream.
- **Test:** `TestSlowRegionStartsNoOtherRegionBeforeAnEarlierRangeDeletion`.
