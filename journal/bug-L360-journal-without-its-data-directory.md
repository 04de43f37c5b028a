# L360: with `--journal-dir`, a start without the data disks dropped the logs

Status: fixed. [Provisional disks](provisional-disks.md) cover what this guard missed.

**Found by** a [review of the storage engine](review-of-0.6.0-storage.md), before a release had the flag.

**Symptom.** After a crash, three servers started once with their journals, but without the mounts of their data directories. Back on the intact disks, the table was unreadable.

**Cause.** The disk id of [L9](bug-L9-servers-on-empty-directories.md) stays with the journal, so the logs were recovered. Their rows were flushed into the empty mount points, and the logs were deleted.

**Fix.** A server with a used journal refuses a data directory that has neither `identity.json` nor `files/`.

**Test.** `TestUsedJournalRefusesAnEmptyDataDirectory`.

**Cost.** A server cannot tell a missing mount from a replaced disk, so an operator creates `files/` on the latter.
