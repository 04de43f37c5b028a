# L67: a change retention below 1 µs discarded the changes

Status: fixed.

- **Found by:** model review of the code, confirmed by the test.
- **Symptom:** `table alter --change-retention 1ns` removed the retention, and then advised an upgrade of the cluster.
- **Cause:** The client truncated the value to zero microseconds before the coordinator checked it.
- **Fix:** The client refuses it before any request, as it does such a TTL.
- **Test:** `TestChangeRetentionBelowAMicrosecondChangesNothing`.
