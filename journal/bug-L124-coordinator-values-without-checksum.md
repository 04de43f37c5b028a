# L124: damage in a coordinator's database went unnoticed after a crash

Status: fixed.

- **Found by:** a model review of the journal. A test with real etcd members confirmed it, by putting back the checkpoint that such a crash leaves. It was not run on separate processes.
- **Symptom:** A voter stopped between a received snapshot, or a compaction beyond its checkpoint, and the next checkpoint. One bit of a value flipped on its disk. After a full restart it seeded the group, which returned the damaged value.
- **Cause:** The database no longer had the entries of the [checkpoint](bug-L11-damaged-coordinator-database.md), so `verifyLog` checked only its structure.
- **Fix:** Such a database counts as damaged. The member offers no log, and rejoins from the others.
- **Tests:** `TestDatabaseBeyondItsCheckpointSeedsNoGroup`, `TestSoleCoordinatorBeyondItsCheckpointWaitsForTheOperator`, and `TestCheckpointBeforeALocalSnapshotStaysValid` for the snapshots that all members take at once.
- **Rejected:** The log cannot restore the checksum: it lacks the entries before a received snapshot, and the values that a compaction has removed.
- **Cost:** An intact database counts as damaged too. That takes a stop within about a second of catching up from far behind, a minute without a checkpoint, or a purge of the log's files since the checkpoint. With one more empty or absent coordinator, or with a single one, the start can wait for the operator. Deleting both checkpoint files accepts the values.
- **Measured:** An independent model tester paused one of five coordinators for 135 s, and killed all five within 0.5 s of its return. It counted as damaged, and rejoined without an operator. With the leader's disk emptied too, the cluster waited for `declare-gone`, which the README lists under [H53](bug-H53-majority-waits-for-operator.md). It did not wait before the fix, or with the kill after 4 s. One of three that is paused so long rejoins as a learner, and was not affected.
- **Suspected, and not run:** An intact database that counts as damaged offers no log. If the only other coordinator with a write has a rolled-back disk, that write could be lost. It was real: [L270](bug-L270-unverified-log-beside-older-disk.md).
