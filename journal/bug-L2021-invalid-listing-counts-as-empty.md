# L2021: a reply that was no listing counted as an empty directory

Status: fixed.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A proxy answered the listing of `changes/` with status 200 and a maintenance page. `restore --all` replaced the table by the base backup.
- **Cause:** The SDK decodes any body without the expected elements as an empty listing.
- **Fix:** `checkListing` retries a page that has no `IsTruncated`, `Name` or entry, for objects and for versions. The same mistake was in two more places: a 404 without a `NoSuch` code now is an error and no absence, and a backup checks that its acknowledged manifest is listed.
- **Cost:** One more listing of `backups/` in each backup.
- **Test:** `TestOnlyAListingMeansThatADirectoryIsEmpty`, `TestOnlyTheStorageCanSayThatAnObjectIsAbsent` and `TestBackupFailsIfItsManifestIsNotListed`. The tests' empty listing now has `IsTruncated`, as a real one does.
