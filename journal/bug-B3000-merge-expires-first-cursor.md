# B3000: a merge ends a feed that is still at the start of the retention

Status: open. No fix has been built.

- **Found by:** a model that tested the core. 0.6.0 has it too.
- **Symptom:** After `table alter --change-retention`, a consumer began at the oldest change, and two regions merged before it had read a page of both. Its cursor was then refused as expired, although its changes were stored. No change is skipped in silence.
- **Cause:** Each region's log starts at its own commit of the `alter`, milliseconds apart. A merged log has one start, the later one.
- **Rejected, by reading:** Taking the earlier start. A log does not say whether its start is that of the retention or of its last discarded file, and in the second case a lagging consumer would miss changes without an error. Refusing the merge while the starts differ would refuse every merge for one retention after the `alter`.
- **Remains:** A fix must store a start for each key range, in a form that an owner of 0.6.0 cannot leave stale.
- **Test:** `TestMergeEndsNoCursorAtTheStartOfTheRetention` is expected to fail, and did in 91 of 100 runs.
