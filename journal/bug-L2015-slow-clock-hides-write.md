# L2015: a Bigtable write from a slow clock was acknowledged and never read

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** After a native put, a server timestamp or an append, a write of the Python client succeeded, and reads returned the earlier value. A lag of 50 ms was enough, in both granularities.
- **Cause:** The region refused a hidden write only within one millisecond.
- **Fix:** It refuses every current write below a visible version that the server may have dated. [The decision](timestamp-origin.md) has the rule.
- **Rejected:** Raising the write's timestamp, a tolerance, and a mark on each cell; see there.
- **Cost:** Concurrent writes of one column with both kinds of timestamp can be refused. A log record without a server timestamp has one more byte, and a server with current client timestamps 1 MiB of hashes.
- **Test:** `TestWriteFromASlowClockIsRefusedIfAServerTimestampHidesIt` and `TestOriginOfTimestampsSurvivesChangesOfTheRegion`. The other tests of `hidden_write_test.go` guard the writes that must apply.
