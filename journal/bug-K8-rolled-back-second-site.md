# K8: a second site whose metastore was rolled back went on as if complete

Status: fixed.

**Found by** an independent model tester, known-a-f.

**Symptom.** Suspected from the documentation: the replication's progress could claim changes that the copy had lost.

**Cause.** Only a declaration for servers marked the followers.

**Fix.** The seed of a forced start that needs `--accept-data-loss` marks every follower as incomplete, before the metastore serves.

**Tests.** `TestOnlyAnAcceptedLossEndsCursorsAndReplications`.

**Limit.** A rollback that no coordinator can see, such as of the disk of a single coordinator, is noticed by the servers since [L2014](bug-L2014-coordinators-on-older-disks.md).
