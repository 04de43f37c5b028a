# K16: the metastore reached its quota while the status was healthy

Status: fixed. The burst of threads was seen once, and its logs are gone. Two runs at its size did not show it: with 8,000 regions a server, a crash and a restart peaked at 75 threads on release 0.5.0, and a crash and the first 27 s of the return at 41 on 0.6.0.

**Found by** an independent model tester, stress.

**Symptom.** On a build with a smaller quota, writes timed out and `status` was healthy. Separately, one restart of a server with 8,000 regions started thousands of threads, once.

**Cause.** Nothing reported etcd's alarm. A test also showed that a new group inherited the alarm, failed its first write, and started again without end.

**Fix.** An alarm or a full database is an impairment of each coordinator in `status` and `/healthz`. A seed clears the alarm before it writes.

**Tests.** `TestQuotaAlarmIsReportedAndBlocksNoRestart`, `TestImpairedCoordinatorIsNotHealthy`.
