# B2620: the return of a rack delayed other recoveries by 2 s

Status: fixed.

- **Found by:** reading, during the work on [overlapping failures](overlapping-failures.md).
- **Symptom:** A server failed just after three others had registered again, as at the return of a rack or after three evictions. Its regions had no owner for up to 2 s, in simulated time.
- **Cause:** Three registrations within 2 s counted as the restart of the cluster, in which regions wait for their own server.
- **Fix:** They count so only if at least half of the possible owners have registered in the last 10 s.
- **Rejected:** Counting only new processes. A rack that returns from a power loss has those too.
- **Cost:** If under half of the servers restart at once, the regions of the last ones move to their standbys and back.
- **Test:** `TestReturnOfARackDelaysNoRecovery`, and a mutant.
