# B58: client certificates could not read cluster time

Status: fixed.

- **Found by:** model review of the code, confirmed by the test.
- **Symptom:** The request was refused. `replicate` sends it at a raised TTL and before some deletions, and so fails there with only table grants; its manual asks for admin certificates. At cluster version 1, a client's check for expired timestamps falls back to its own clock.
- **Cause:** The request is new, and had the default rule of administrative requests.
- **Fix:** Any certificate of the cluster may read the time, and the steps since a table's creation need its read right.
- **Test:** `TestClientCertificateMayReadClusterTime`.
