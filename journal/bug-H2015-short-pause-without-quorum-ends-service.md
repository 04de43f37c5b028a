# H2015: a short pause just after the quorum's loss ended a server's service

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** The coordinators lost their quorum, and within 10 s a server was stopped for 0.5 s. Its regions were unreadable until the quorum returned.
- **Cause:** The supervisor revoked the lease of a stopped process once a majority of the coordinators answered a heartbeat. They answer for 10 s after the quorum's loss.
- **Fix:** The supervisor requires a linearizable read of the metastore.
- **Cost:** The revocation of a stopped process takes one more round trip among the coordinators.
- **Test:** `TestStoppedProcessKeepsItsLeaseWhileGrantorsOutliveTheQuorum`, and the mutant "a stopped process is revoked only if the coordinators have a quorum". The test beside it now also ends the metastore when it ends two coordinators.
