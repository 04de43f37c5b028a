# L97: a witness trusted a damaged exclusion

Status: fixed.

- **Found by:** an independent model tester, from the code. It was shown in a Go test, not on real processes.
- **Symptom:** After one flipped bit in its database, a coordinator proved the exclusion of the wrong slot. The start gate relies on that proof to start without an absent coordinator.
- **Cause:** The gate verifies a database only up to its checkpoint, but read the latest exclusion.
- **Fix:** An exclusion after the checkpoint must equal the last applied one in the Raft log. Otherwise the coordinator has no proof, and each of those exclusions blocks its slot.
- **Tests:** `TestDamagedExclusionAfterTheCheckpointProvesNothing`, and a mutant.
- **Cost:** A coordinator also has no proof if the last such write, within a second before etcd stopped, failed its condition.
