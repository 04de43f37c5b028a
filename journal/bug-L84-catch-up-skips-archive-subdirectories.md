# L84: `CatchUp` omitted the logs in subdirectories of the archive

Status: fixed.

**Found by** an independent model tester, clients.

**Symptom.** With `hbase.separate.oldlogdir.by.regionserver=true`, the job succeeded, but a new row was missing and a deleted one stayed.

**Cause.** It listed `oldWALs` without recursion.

**Fix.** It lists the archive recursively.

**Tests.** `MigrationTest.listsLogsInSubdirectoriesOfTheArchive`, and the tester's run against a local HBase.

**Cost.** None.
