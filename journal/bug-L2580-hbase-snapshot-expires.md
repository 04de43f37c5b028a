# L2580: a snapshot through the HBase adapter was deleted after one day

Status: fixed.

- **Found by:** a model that read the manual of 0.6.0.
- **Symptom:** `Admin.snapshot` succeeded, and the snapshot was gone a day later. HBase keeps it.
- **Cause:** Google's adapter sends an `expire_time`, by default in one day, and the manual only warned of that.
- **Fix:** `AdapterConnection`, which the manual requires, sets the adapter's largest lifetime, 68 years, unless the application has set one.
- **Rejected:** Ignoring that time in the gateway. The default and a chosen lifetime of one day are the same request, and a backup must be deleted at its `expire_time`. So Google's own classes keep their default.
- **Cost:** A snapshot takes space until it is deleted, as in HBase.
- **Test:** `AdapterConnectionTest.snapshotIsKeptUnlessItsTtlIsSet`, and `peers/hbase/check-migration`.
