# L125: a new leader trusted a damaged database that it had just received

Status: fixed.

- **Found by:** a model's reading of the code for [L124](bug-L124-coordinator-values-without-checksum.md). A model's audit then reproduced it in 3 of 3 runs.
- **Symptom:** A leader's database is damaged after its last scrub, and it sends a snapshot to a lagging voter. That voter becomes the leader before any peer reports a checksum for the revision, and returns the damaged value.
- **Cause:** `compareWithPeers` trusted a database for which no checksum seemed to exist: a leader's own, or one from a leader of release 0.4.0.
- **Fix:** Both exceptions are deleted. Reads wait until a peer confirms or refutes the checksum. `status` names that wait, as the coordinator's impairment, or for a leader as what the cluster awaits.
- **Wrong guess:** that a group without the checksum would never serve, and that such a leader must hand over. The member compares its newest revision again and again, so the first verified peer that answers ends the wait.
- **Test:** `TestLeaderTrustsNoDamagedDatabaseThatItHasReceived`, and a mutant.
- **The second suspicion** was real too: [L270](bug-L270-unverified-log-beside-older-disk.md).
