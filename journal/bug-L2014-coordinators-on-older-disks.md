# L2014: coordinators on older disks lost tables and stayed healthy

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** All coordinators restarted on copies of their disks from before a table was created. The status stayed healthy. After the servers' next restart that table was gone, and another had 1,000 of 2,000 rows. Returning the current disks did not help, because the servers had deleted files.
- **Cause:** Only a forced start recorded a rollback ([K8](bug-K8-rolled-back-second-site.md)). Nothing compared the metastore with what the servers had seen.
- **Fix:** Each start of a Raft group begins an epoch with a random id, and records the revision at which the last one ended. Each transaction of a server also reads the epoch. If that has changed, the server checks that its own epoch ended after the last revision that it saw. Otherwise it uses no result, ends its incarnation and exits. It stores its position every 2 s, so it also refuses to start. A forced start accepts all earlier positions.
- **Rejected:** Comparing revisions alone: the older metastore soon passes the lost ones. Letting the server wait instead of exiting: its catalog would go on following the older metadata. A state of the coordinators that `declare-gone` ends: a forced start already does that, and skips the ids that the lost metadata has used.
- **Cost:** One more key in each transaction of a server, and one more read after each page of a listing. Each server reads the epoch and overwrites 256 bytes every 2 s, or 20 ms for each server of the cluster. One small key for each restart of all coordinators, which is never deleted.
- **Limits:** A server that saw nothing after the copy joins the older metastore, and then refuses the current one until its position file is deleted. Coordinators of 0.6.0 or earlier start no epoch, so their rollback within one epoch goes unnoticed. With no server running, `status` has no answer, and the cause is in the servers' logs.
- **Test:** `TestGuardNoticesOlderDisksOfAllSlots`, `TestGuardAcceptsTheLossOfAForcedStart`, `TestServersStopAndStayDownWhileTheMetastoreLacksTheirHistory`, and three mutants.
