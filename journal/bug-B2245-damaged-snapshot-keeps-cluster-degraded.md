# B2245: a snapshot with a lost block kept the cluster degraded, without a remedy

Status: fixed.

- **Found by:** a model that tested the procedures of 0.6.0.
- **Symptom:** After the procedure for lost blocks, `status` promised a repair and `check-stop` refused every server.
- **Cause:** A restore base still had the file, which counted as under-replicated.
- **Fix:** A file that only snapshots have, and that every holder has found damaged, is not under-replicated. `status` names each such snapshot, and the command that drops it.
- **Rejected:** Dropping a damaged base automatically. Its other rows may be what the operator needs.
- **Cost:** The other holders learn of their damage from their scrubbers, which takes up to a day. The status stays degraded until the drop.
- **Test:** `TestSnapshotWithoutIntactCopyIsNamedAndRestoresNoNewTable`.
