# L125: a new leader may trust a damaged database that it has just received

Status: not reproduced. It follows from the code, and was not run.

- **Found by:** a model's reading of the code for [L124](bug-L124-coordinator-values-without-checksum.md).
- **Suspicion:** A leader's database is damaged after its last scrub, and it sends a snapshot to a lagging voter. That voter becomes the leader before any peer reports a checksum for the revision. `compareWithPeers` then trusts the values, and the next checkpoint covers the damage.
- **Not tried:** Without that trust, a group in which no member has the checksum would never serve.
- **A second suspicion** is a cost of L124's fix, and is in its entry.
