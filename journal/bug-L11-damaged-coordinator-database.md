# L11: one flipped bit on one coordinator replaced the intact copies

Status: fixed.

**Found by** an independent model tester, coordinators and disks.

**Symptom.** After a full or rolling restart, a table had vanished, the servers had deleted all copies of a file, or no coordinator started again.

**Cause.** Neither bbolt's pages nor the values have a checksum. The seed's or the leader's file was copied unverified, and the others deleted theirs.

**Fix.** Each member tracks a checksum of all its entries from the changes that it applies, and stores it in a checkpoint beside the database. It verifies each read, and the whole file every 30 s, before an admission and before it lists files for a collection. A learner compares the received database with a peer's checksum before it may vote. A seed copies only the entries at the checkpoint, and applies the later ones from the Raft log, which has CRCs. A damaged member counts as empty and rejoins. The records' format is unchanged, so none of this waits for the finalization.

**Tests.** `TestDamagedDatabaseSeedsNoGroup`, `TestDamagedLeaderAdmitsNoLearner`, `TestLearnerRefusesADatabaseThatWasDamagedAfterTheScrub`, `TestRunningMemberReturnsNoDamagedEntry`, `TestRevisionsAfterTheCheckpointComeFromTheLog`, and `TestRandomDamageIsDetectedOrHarmless`, with 400 flipped bits, zeroed sectors and misdirected pages.

**Rejected.** A CRC in each value misses lost keys, and would wait for a cluster version. A comparison of hashes among the members cannot tell which of two is right.

**Cost.** A scan of the database at each start and every 30 s, two small syncs a second while metadata changes, and a hash for each key in memory. A member that has rejoined serves no history from before, so its mirror lists the keys again. A single coordinator with a damaged database waits for the operator.

**Limits.** The values that release 0.4.0 wrote or sends have no checksum to compare with. See also [L124](bug-L124-coordinator-values-without-checksum.md) and [L125](bug-L125-leader-trusts-received-database.md).
