# H114: a starting process answered the probe for its predecessor

Status: fixed.

- **Found by:** an independent model tester, as a variant of [H109](bug-H109-writes-on-wrong-directories.md).
- **Symptom:** Three servers were killed on the wrong directories, and started on their intact ones. Some regions then awaited an accepted loss, although no write had been acknowledged.
- **Cause:** Once the first server had confirmed the files, the leader assigned regions to a killed incarnation that was not yet fenced. Its successor had answered the probe at the same address. The manifests then named a log on the wrong directories.
- **Fix:** A reply counts only with the incarnation's process id.
- **Tests:** `TestNoRegionIsAssignedToThePredecessorOfAStartingProcess`, and a mutant.
- **Cost:** Such a region waits for that fence, or for at most 1 s, instead of for a second recovery.
- **Limit:** A server that still runs on a wrong directory counts as one with a new disk, and can receive regions whose files another server has.
