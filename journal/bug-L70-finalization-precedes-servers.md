# L70: upgrade finalize did not wait for the servers

Status: fixed.

**Found by** an independent model tester, core.

**Symptom.** A server got no packets from the coordinators while `upgrade finalize` ran. After the command had returned, that server still acknowledged and dropped writes to different rows with one request id.

**Cause.** The command returned at the commit, and a server acts on its cached cluster version.

**Fix.** The command waits until every incarnation has the catalog or has expired, as a change of rights does, also if the version was raised before. A server raises its cached version before it publishes the catalog, so that its confirmation covers both.

**Test.** `TestFinalizationWaitsForEveryServer`.

**Cost.** The command times out while a server neither answers nor is known to have lost its lease. The version is raised nevertheless, and the command can be repeated.
