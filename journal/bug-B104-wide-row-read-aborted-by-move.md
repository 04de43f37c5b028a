# B104: A move gave `Aborted` to a filtered read of a wide row

Status: fixed.

- **Found by:** independent model tester, clients.
- **Symptom:** `ReadRows` with a filter, on a row above the gateway's size limit, failed if the region moved, split or merged meanwhile.
- **Cause:** Such a row is [read through a pin](wide-row-filters.md), which those operations end. Only `CheckAndMutateRow` pinned it again.
- **Fix:** `ReadRows` does too, for up to 10 attempts a row, as `export` does.
- **Test:** `TestFilteredWideRowIsReadThroughASplit`.
- **Cost:** None.
