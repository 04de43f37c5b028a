# H2016: with 100 snapshots of 8,000 regions, a failover after the coordinators' restart takes 30 to 38 s

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Restarted coordinators had no leader for 36 s, and a crashed server's regions waited 38 s. On five shared cores of a busy machine, I measured 35 and 74 s.
- **Cause:** With a metastore of 224 MB, the start gate took 18 s. The mirror then took 15 s to list, decode and index 800,000 snapshot parts, before any leader acted. The servers' first requests for their parts held the mirror's lock for another 2 to 13 s.
- **Fix:** A mirror starts with at most one page of parts. It adds the others a page at a time, each at its own current revision, while it follows the store. Until it has all, the leader only recovers servers: it serves no administration, starts no other task of the stored state, and no coordinator lists file references. The pass for a server's parts runs outside the lock, and a seed no longer scans its source a second time. The regions then served after 15, 16 and 17 s, and before the last change after 26 s at a load average of 136.
- **Rejected:** A second mirror for the parts. Garbage collection needs regions and parts at one revision.
- **Cost:** Administration and `status` still wait for the parts.
- **Limit:** The gate remains linear in the database. These parts are near the limit of a million; a gibibyte of parts with many files was not measured.
- **Test:** `TestCoordinatorsWithoutAllPartsRecoverServersAndFreeNothing` and `TestMirrorLoadsPartsWhileTheyChange`, with three mutants.
