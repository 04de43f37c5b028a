# B2384: a change of families and a move refused client timestamps

Status: fixed for a change of families; during an upgrade it is a limit.

- **Found by:** a model that tested the fix of [L2015](bug-L2015-slow-clock-hides-write.md).
- **Symptom:** A table with only client timestamps refused up to 56 writes after a new family and a move, and 27 during an upgrade from 0.6.0.
- **Cause:** Every commit that sets the region's clock raised the bound of server timestamps. Release 0.6.0 stores no bound.
- **Fix:** Only an ingestion, a restore and a repair raise it.
- **Rejected:** Accepting writes below the versions of 0.6.0, whose origin is unknown. That could lose them.
- **Cost:** During an upgrade, a write can still be refused for up to 10 s after its region has moved to a new server. The manual says so.
- **Test:** `TestOriginOfTimestampsSurvivesChangesOfTheRegion`.
