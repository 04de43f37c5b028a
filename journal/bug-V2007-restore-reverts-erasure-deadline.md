# V2007: a restore reverted the erasure deadline

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** The deadline was lowered from five years to 30 days under `backup --follow`. A later restore had five years.
- **Cause:** No change reports the deadline, and segments did not record it. `snapshot restore --at` had the same mistake with its base.
- **Fix:** Each segment's definition has the deadline. A replay gives its temporary table the newest one that is known: that of the last segment, or of the live table. The deadline is a policy, so an earlier instant also gets the newest.
- **Rejected:** A backup after each change of the deadline. It leaves the instants before that backup wrong, and takes hours for a large table.
- **Cost:** One more JSON member in a segment's header, which 0.6.0 ignores. Segments of 0.6.0 still give the backup's deadline.
- **Test:** `TestReplayHasTheNewestErasureDeadline`.
