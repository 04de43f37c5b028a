# L81: a damaged coordinator acknowledged commits that the intact ones refused

Status: fixed.

**Found by** an independent model tester, core.

**Symptom.** One bit flipped in the revision of a manifest in a running coordinator's database. Bulk imports into another table succeeded, and lacked rows after that coordinator had rejoined.

**Cause.** etcd evaluates conditions on each member's own file, and nothing verified those reads. The damaged member alone refused a transaction, so its revisions fell behind. Its checksums followed its own history, and matched. After transient damage, no scrub would have found the divergence either.

**Fix.** Before etcd applies a transaction, each member evaluates its conditions on etcd's key index, which is in memory, and predicts the next revision. It compares the revision before the next transaction, and before it returns a result, delivers events, stores a checkpoint or reports a checksum. A mismatch stops it, and it rejoins. The member that returns an outcome without a write verifies that on the index too.

**Tests.** `TestDivergedMemberAcknowledgesNothing`, `TestWrongOutcomeWithoutAWriteIsNotReturned`, `TestTransientDamageLeavesNoDivergence`.

**Cost.** One index lookup per condition on each member. etcd has no hook for applied requests, so the member takes them from the debug message `Apply`; the first test fails if an etcd release drops it. Entries that etcd applies before `StartEtcd` returns are not verified; their database was just written from a verified one.

**Rejected designs.** Comparing a revision's checksum with a peer misses a member that is one transaction behind. Recording each outcome in a key makes refusals and deletions into puts, which a full database refuses.
