# L2500: after a merge by release 0.6.0, a server timestamp hid a write

Status: fixed.

- **Found by:** a model that reviewed the fix of [L2015](bug-L2015-slow-clock-hides-write.md).
- **Symptom:** The servers were rolled back to 0.6.0, merged two flushed regions, and were upgraded again. A Bigtable write below a server timestamp of the right region was acknowledged and never read.
- **Cause:** That release copies the left manifest with its unknown fields. If the left region's clock was the higher one, `timestamp_mark` did not change, so the left [bound of server timestamps](timestamp-origin.md) still counted as valid.
- **Fix:** The bound also names the last file that it covers. A merge appends the right region's files, and the bound then falls back to the region's clock.
- **Rejected:** Naming the region, whose id is assigned only after a split or merge has built the manifest. A hash of all files, which each Bigtable write would compute.
- **Cost:** Two manifest fields, which 0.6.0 ignores.
- **Test:** `TestServerTimestampBoundCoversTheFilesOfBothMergedRegions`.
