# B221: an erasure left the row in a bucket with versioning

Status: fixed.

- **Found by:** a review of public reports about S3.
- **Symptom:** `backups prune` printed "deleted", and `purge-deleted` listed no holder, while the row stayed readable in a noncurrent version.
- **Fix:** `purge-deleted` lists noncurrent versions as a holder. A prune fails while there are any, unless `--noncurrent-versions` is `delete` or `keep`.
- **Tests:** `TestPruneFailsUntilNoncurrentVersionsAreDeleted`, `TestPruneNeedsTheListingOfVersionsOnlyWithVersioning`.
- **Rejected:** Deleting them by default would defeat the protection for which versioning was turned on.
