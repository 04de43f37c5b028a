# L270: a restart ignored the only log with a metadata write

Status: fixed.

- **Found by:** a model's suspicion in [L124](bug-L124-coordinator-values-without-checksum.md), and a test with real etcd members.
- **Symptom:** Two of three coordinators acknowledge a write. One stops within a second of catching up from far behind, and the other returns on an older copy of its disk. The group started from a log without the write, although only one disk was faulty.
- **Cause:** An intact database with a stale checkpoint offers no log, so it counted as the one empty disk that a start tolerates.
- **Fix:** Such a member reports the Raft position of its last write. If no offered log reaches it, the start waits for the current disk, or for `declare-gone` of that member, whose consequence names the disks that must not be older copies. It does not wait if the others are a majority that has not restarted, or more than a majority.
- **Rejected:** Comparing the ends of the logs would also wait for entries without a write. Counting every transaction did so too: `TestDatabaseBeyondItsCheckpointSeedsNoGroup` failed when the last coordinator to stop had logged the exclusion of another. The stored commit index is no proof, because a follower learns it after the acknowledgment. Joining that member's entries to another's verified database would avoid most waits, but needs a transfer of logs for a window of one second.
- **Cost:** The start also waits if that last write was never acknowledged. A coordinator of release 0.5.0 neither sends nor reads the position.
- **Tests:** `TestUnverifiedLogWithTheOnlyCopyOfAWriteBlocksTheStart`, `TestDeclarationEndsTheWaitForAnUnverifiedLog`, and a mutant.
