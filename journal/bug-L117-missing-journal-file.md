# L117: a missing journal file went unnoticed

Status: fixed.

- **Found by:** an independent model tester, log journal, as a part of [L88](bug-L88-damaged-last-entry.md).
- **Symptom:** All servers stopped, and one returned without one of its two journal files, or with that file at 0 bytes. After a plain `declare-gone` of the others, or their return on new disks, 101 of 121 acknowledged rows remained.
- **Cause:** Nothing outside a journal file recorded that it had been written. Only a directory without any file counted as a lost copy.
- **Fix:** After a file's first write and before its acknowledgment, the store syncs an empty sentinel file beside `log/`. It removes that durably before it removes or recycles the file. A sentinel whose file has no record counts like a [truncated file](bug-L116-partial-copy-hides-truncation.md).
- **Tests:** `TestMissingJournalFileNeedsAnAcceptedLoss`, `TestMissingFileCountsOnlyForTheSegmentsOfEarlierProcesses`, `TestPowerLossLeavesNoSentinelWithoutItsFile`, a case of `TestTruncatedJournalsNeedAnAcceptedLoss`, and two mutants.
- **Cost:** Two more directory syncs for each 16 MiB of the journal. Earlier releases remove no sentinel, so the first start after a rollback and another upgrade counts as one on a damaged journal ([H142](bug-H142-sentinels-after-a-rollback.md)).
- **Limit:** A file of 0.4.0 or earlier has no sentinel, and a disk can lose both. That remains L88.
- **Rejected:** A list of the files needs free space before one can be removed. A new disk id, as for an empty directory, would make a full stop wait for the flag after such a second upgrade.
