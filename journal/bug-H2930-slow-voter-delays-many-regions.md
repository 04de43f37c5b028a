# H2930: a failover that needed a coordinator with syncs of 750 ms took up to a minute

Status: fixed. Restarts on slow disks, and still slower voters, are [H3110](bug-H3110-slow-disks-delay-restart.md).

- **Found by:** a model that tried to break the fix of [H2201](bug-H2201-slow-coordinator-disk-stops-failover.md).
- **Symptom:** A follower's disk takes 750 ms for a flush, and the leader and a server with 100 regions crash. The regions served after 38 to 71 s, and opened in waves.
- **Cause:** The successors had loaded the regions when the plan was announced, but discarded them after 5 s. The confirmation of the expiry took 5 to 12 s. The first load had also consumed the standbys. So each successor read the manifests, and replayed 32 regions at a time, and each such wave read the log's state again. A read took 2 to 19 s.
- **Fix:** A successor keeps a loaded region for up to 30 s, while the catalog shows no new owner. A batch of replays reads the state of a complete log once.

| Change | Seconds until every region served |
| --- | --- |
| None | 42 |
| One read of the state | 26, 43 |
| Also keep the loaded regions | 11, 11, 12, 13, 16 |
| The same, with one flush of a region a second | 14, 16, 18 |

Up to three runs shared four cores.

- **Wrong guess:** that batching the reads is enough. Two reads of the manifests and one of the state remained, after a reassignment that had already taken 16 s.
- **Rejected:** A longer lifetime for all loaded regions: one that another server has received would hold its memory for nothing. Keeping any final state: an accepted loss or a confirmed end can still change one that is not complete.
- **Cost:** While a reassignment is blocked, its loaded regions hold their memory for 30 s instead of 5. If every copy of a segment moves during a batch, its remaining replays fail and are repeated.
- **Test:** `TestSuccessorKeepsItsLoadedRegionUntilASlowActivation`, `TestSuccessiveReplaysOfABatchReadACompleteStateOnce` and `TestBatchRereadsAStateThatIsNotComplete`.
