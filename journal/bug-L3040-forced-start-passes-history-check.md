# L3040: a clone that started by `declare-gone` passed for the original

Status: fixed.

- **Found by:** a model that tested the operator's tools. The fixes of [L2240](bug-L2240-cloned-cluster-shares-backup-identity.md) and [L2445](bug-L2445-consumers-continue-reverted-cluster.md) were incomplete; 0.6.0 has no such check.
- **Symptom:** Disk images started without one coordinator. That clone's backup was accepted after the original's, and its prune deleted the original's only backup. A running follower and `replicate` continued on such a cluster.
- **Cause:** A forced start skips billions of revisions, and the epoch ended only after that. So it seemed to contain every later position of the original. The check also accepted all revisions below a forced start.
- **Fix:** A forced start ends the epoch before it skips revisions, and the check uses only that end. Servers still pass an accepted loss.
- **Cost:** One more key for each forced start. The original keeps its location after a forced start that loses nothing.
- **Test:** `TestForcedStartOfACopyLacksTheLaterPositionsOfItsEpoch` and a mutant.
