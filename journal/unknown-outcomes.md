# Metastore writes with unknown outcomes

**Decision.** After a timeout, a caller repeats the same guarded transaction until it gets a definite result. Every guard stays false once it is false, so that result rules out all other attempts.

## Problem

A proposal that timed out can still commit seconds later. A server that reads "my move did not happen" and resumes serving would then share its region with the new owner.

## Options

**Read after the error.** Wrong for the reason above.

**A record per operation.** Each transaction also creates a key named by its operation id, and a caller cancels by creating that key itself. It gives an exact answer, but doubles the keys written and needs garbage collection with an age limit. Not built.

**Repeat the same guarded transaction (chosen).** Every guard is one that stays false once it is false: a key's revision, or an incarnation being live. The first definite result therefore rules out all other attempts. If the result is a failed guard, a random operation id in the value shows whether an earlier attempt won. When a later writer has already replaced that value, the caller gets a conflict, which is all it needs: the region is no longer its own.

"The key is absent" is not such a guard, because a deletion makes it true again, and a delayed creation would bring a dropped table back. So name keys are never deleted, and a region's creation is guarded by its table's revision. The store's tests run three times: reliably, with every first reply lost, and with every first attempt delivered after the test has ended.

## Timeouts

etcd waits 5.5 to 7 s for a proposal that it sent to a dead leader. Calls now end when the leader changes. A server's attempt has 400 ms before it moves to the next coordinator; the timeout doubles up to 6.4 s while attempts expire, so that an overloaded metastore is not flooded with duplicates.

Each member lets only 32 manifest commits into the Raft log at once, and other writes bypass that queue. With 995 servers committing on one-core coordinators (2,800 to 3,900 commits a second, local timing on a shared machine), a fence took 60 to 135 ms.
