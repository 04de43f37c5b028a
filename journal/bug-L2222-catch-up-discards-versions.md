# L2222: `CatchUp` discarded versions in a target with lower limits

Status: fixed.

- **Found by:** a model that tested 0.6.0 with HBase 2.6.4.
- **Symptom:** `VERSIONS` was raised in HBase after the copy, or `CatchUp` was the only copy. It exited with 0, and the target had 100 of 300 cells.
- **Cause:** The fix of [L272](bug-L272-hbase-copy-into-lower-limits.md) compared the families only in `InitialCopy`.
- **Fix:** `CatchUp` calls the same check before and after its job.
- **Test:** `peers/hbase/check-migration`, the refusal "would discard cells". It needs a running HBase, so CI does not run it.
