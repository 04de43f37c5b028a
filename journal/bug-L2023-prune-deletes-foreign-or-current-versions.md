# L2023: a prune deleted another program's versions, or current ones

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** `--noncurrent-versions delete` removed earlier versions of `backups/billing/dump.sql`. With a service that omits `IsLatest`, it removed every backup.
- **Cause:** Any location with a directory `backups/` counted as regiondb's, and the versions were not filtered by name. A missing `IsLatest` was read as false.
- **Fix:** `isOwnName` decides both which location is accepted and which versions are listed. A version without `IsLatest`, or a noncurrent one without an id, is an error.
- **Test:** `TestLocationWithForeignObjectsInItsDirectoriesIsRefused`, `TestPruneListsOnlyTheVersionsOfItsOwnObjects` and `TestVersionIsNoncurrentOnlyIfTheListingSaysSo`.
