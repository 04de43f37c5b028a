# B2009: with full journals, writes hung instead of getting `ErrNoSpace`

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** The journal disks of two of four servers were full. Writes to the other servers' regions waited for their whole timeout, and `status` blamed the healthy servers.
- **Cause:** An owner knew only of its own full journal. See L2012.
- **Fix:** That of L2012. `status` also advises freeing space on the journal disks.
- **Test:** `TestFullJournalsRefuseWritesThatLackThreeCopiesInTwoRacks/two_machines`.
