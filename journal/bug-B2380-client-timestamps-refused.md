# B2380: racing client timestamps were refused beside other operations

Status: fixed.

- **Found by:** a model that tested the fix of [L2015](bug-L2015-slow-clock-hides-write.md), which caused it. No release has it.
- **Symptom:** 3 to 7% of racing writes got `InvalidArgument`, if their mutation also deleted a time range or gave another column a server timestamp.
- **Cause:** One flag said who had dated all cells of a record, and any such operation cleared it.
- **Fix:** The owner adds each explicit cell of the applied branch to its cache. The flag now says only that the server has dated no new cell, which a deletion does not do.
- **Rejected:** A flag for each cell in the log record, which 0.6.0 could not skip.
- **Cost:** A replay no longer fills the cache, so no move keeps it. Every record without a server timestamp has one more byte.
- **Test:** `TestOtherOperationsOfAMutationLeaveTheOriginOfItsCells`.
