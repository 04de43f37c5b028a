# H1040: a region with two slow holders had no successor

Status: fixed. No release had it.

- **Found by:** a review of the fix of [B1003](bug-B1003-slow-server-loses-its-copies.md).
- **Symptom:** While two servers of one replica set were evicted, its regions had no standby, and `check-stop` refused their owner without end. A clean stop of that owner ended as a recovery.
- **Cause:** Every slow server kept its position in the replica sets, and a successor is a member that is not slow.
- **Fix:** Only one slow server keeps its copy of a file. Repair replaces the second after its grace period, which a slow peer starts again.
- **Test:** `TestRegionWithTwoSlowHoldersGetsASuccessorAfterTheGracePeriod` and a mutant.
- **Cost:** Those regions are copied once. A move replaces the second slow holder without a grace period.
