# K19: cut-off servers block changes of rights, and can lose audit records

Status: limit. The losses of audit records are fixed. Changes of rights still wait, for which no fix exists.

**Found by** a model review of the journal.

**Symptom.** While a server and its log replicas are cut off, a grant does not return. Without a leader, a range deletion that precedes a crash by 20 s is never audited.

**Cause.** The group renews its own leases and serves by the old rights, so success would be a wrong answer. Summaries of range deletions wait in memory for a leader. A running server also dropped a summary if the leader answered with an error.

**Fix.** A server repeats a summary until it is stored. Every second it also syncs changed unreported summaries to a file, which its next process sends with the same request ids. They are lost only if that disk fails, is full or never returns.

**No fix for the wait.** The group cannot distinguish its isolation from the loss of the coordinators' majority, during which reads and writes must go on. No message reaches it, so it keeps the old rights. A change of rights must be enforced when it returns, so it cannot return.

**Test.** `TestDeletionSummaryIsResentAfterALeaderFailsToStoreIt`, `TestRangeDeletionWithoutALeaderIsAuditedAfterACrash`. `TestChangeOfRightsWaitsUntilACutOffGroupOfServersIsReachable` asserts the wait and its end.
