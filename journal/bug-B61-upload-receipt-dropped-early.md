# B61: `ResolveUpload` answered "unknown" before 16 further files

Status: fixed.

**Found by** an independent model tester, as a suspicion.

**Symptom.** An upload could not be resolved, so its import could not resume, if 16 files were ingested while it was sent or repeated, or before a `clock repair`.

**Cause.** Receipts were ordered by the beginning of their uploads, so a new one could be dropped at once. The client compared the time at which the first attempt began.

**Fix.** A receipt has the time of its commit, and follows all others of its region. The reply to each step has a lower bound of that time, which the client fetches before `BeforeCommit` and puts in `Upload.ReceiptTimestamp`. A receipt is never dated earlier than before, so older clients and servers give no wrong answer.

**Test.** `TestFilesBeforeItsCommitDoNotAffectResolveUpload`.

**Cost.** One more round trip per file with `BeforeCommit`. A merge keeps the 16 newest receipts of both regions, so the other region's files still count. After a receipt in the future, an older client can get "unknown" for an uncommitted upload until that time.
