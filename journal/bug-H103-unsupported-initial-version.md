# H103: a new cluster got a version that its coordinators lacked

Status: fixed.

- **Found by:** an independent model tester, from the code, and then shown on real processes.
- **Symptom:** The first server of a new cluster had release 0.5.0, and its coordinator 0.4.0. The coordinator exited at cluster version 3.
- **Cause:** The first server stored its own latest version.
- **Fix:** It asks the coordinators first, and stores the latest version that all answers support.
- **Test:** `TestNewClusterGetsAVersionThatItsCoordinatorsSupport`.
- **Cost:** Such a cluster needs `upgrade finalize` later.
- **Limit:** A coordinator that does not answer within 400 ms is not considered. If its release is older than the others', it then exits and names the version, as one does that joins a finalized cluster. Waiting for it would let a minority block a new cluster.
