# L2009: an identity in a mount point defeated the guard of L360

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Servers once started without either disk. After a later crash they started with only their journals, flushed into the mount points, and deleted the logs. 2,000 rows were unreadable on the intact disks.
- **Cause:** The guard of [L360](bug-L360-journal-without-its-data-directory.md) accepted any data directory with an identity, and that identity had no id.
- **Fix:** The data directory has an id of its own in `data_disk.json`. The server's record holds it beside the journal's, and a change of either makes the server [provisional](provisional-disks.md).
- **Rejected:** One id in both directories, with a refusal if they differ. It cannot tell a replaced disk from a missing one either, so it keeps the manual step.
- **Cost:** One more file, which releases up to 0.6.0 ignore. A mount point in which 0.6.0 left an identity passes for the data disk only at the first start after that release.
- **Test:** The cases `data=old` of `TestNoStartOnOtherDirectoriesLosesAWrite`, and `TestRegistrationIsProvisionalOnlyOnOtherDisks`.
