# B360: what an ingestion deleted in a region without files stayed on the disks

Status: fixed.

**Found by** a [review of the storage engine](review-of-0.6.0-storage.md).

**Symptom.** Rows were written to a new region, and a bulk import or the restore of a range deleted them before their first flush. They were hidden, but no purge removed them within the week.

**Cause.** The ingested file got a deletion timestamp only if the region had an older file. Its commit flushes the memtable after that decision. In 0.5.0 any later purge of the region removed the rows. A purge by windows would not, because it applies only the files that have such a timestamp.

**Fix.** An ingested file with deletions always gets the timestamp. Its commit clears that if no file is older.

**Test.** `TestIngestedDeletionOfAnUnflushedRowIsPurged`, `TestIngestedDeletionInAnEmptyRegionCausesNoPurge`.

**Cost.** Files of earlier releases are not marked afterwards. `purge-deleted` removes such rows.
